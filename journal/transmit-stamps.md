# Matching transmit stamps to datagrams

**The problem.** The kernel hands transmit stamps back later, on the error queue. A stamp that is put to
an earlier datagram than its own says that the request left later than it did, and the span is then too
narrow: a wrong answer, not a wide one.

**Options.**

| option | verdict |
| --- | --- |
| `SOF_TIMESTAMPING_OPT_ID`, the usual way | The kernel counts stamped sends, and the program must keep the same count. A send can fail before or after the count moves, and the error doesn't say which. One failure can shift every later match |
| `SCM_TS_OPT_ID`, with an id of our own | Right, but it needs Linux 6.13, and Debian 12 has 6.1 |
| Take the packet back with its stamp, and match by content | Chosen |

The match covers the payload, the destination's port and the last four bytes of its address, since one
probe may go to many servers. A datagram equal to one that still awaits its stamp asks for none.

Every failure gives no stamp, never a wrong one: a driver without stamps, `net.core.tstamp_allow_data = 0`,
a full error queue, or a tunnel that rewrites the packet. The clock reading from before the send then
stands, which is only wider. The price is one copy of each stamped datagram.

The shifted count is reasoned, not seen. `tests/os/udp_test.cc` mixes failed sends among stamped ones, and
checks that each stamp lies within its own call.
