# What is not seen

## The problem

A datacenter was cut off until its hosts refused every read. `spanclock hosts` said that no host was in trouble, and the
first alert was a warning after ten minutes. Hosts report only to the servers that they use, so they vanished with
those, and an empty list was read as good news. Three more faults were of that kind: only a host's cluster scope was
watched, two hosts with one id were one row, and an old span was always put down to a stopped agent.

## Telling of a lost site from any server

| option | outcome |
| --- | --- |
| the steerer's census alone | It marks the hosts as unknown, but only the steerer exports it, and that may be the server that Prometheus can't reach. |
| each server probes each site | Direct, but more control traffic, and a server that is cut off would call every site lost. Not built. |
| sites that have no anchor in the frame | The first guess, and wrong: 8 s after a site's three servers were killed, all three were still its anchors. They are kept on purpose, for its return. |
| sites whose pin is not in the newest frame | Built first. A frame doesn't wait for a slow anchor, so two unlucky scrapes could page someone. |
| sites with no pin for 3 s of frames | Built. It costs no packet, and also covers a site that is down to one server. |

With 30 servers in three sites on loopback, one site's ten were stopped. All 20 others exported the loss after 3.2 s,
and the return after 0.3 s. A second site gave 3.2 and 0.2 s. A site with no servers has no pins, so there the alert rests on
the census: some hosts are silent, and none is heard.

## Scopes

A request already carries the host's span in each scope. So the server now notes the widest, and the list, the quantiles,
the page and the alerts all follow from that one change, for older agents too. A request can't show a scope that has no
span, so the card says `not_syncing` for it. A width for each scope on the card was not needed.

`why` took the age of the chosen scope's span for the age of the page. The time of the last reply is on the page too, and
tells a running agent from a stopped one. Likewise, all growth since the span last narrowed was called the poll's age,
even when every poll was answered by servers that were wider than the host. Growth beyond five polls now counts as the
servers', unless the agent has stopped.

## Two hosts with one id

| tell them apart by | outcome |
| --- | --- |
| address | An agent changes its port, and a NAT may change its address, back and forth. |
| oscillator | It is in each request already, but containers of one machine share it. |
| the directory's draw | It is in each request too, but changes while the agent runs. |
| a number drawn at the agent's start | Built, with 16 bits, since a card must leave room for the pass. A name of 32 bytes still fits in the test of that. |

A restart changes the number once. Twins bring an old one back. Remembering only the previous number misses three clones
that take turns, so the server holds on to one displaced number for 20 s. A return within 2 s is ignored, as a card that was overtaken.
The time limit also keeps a restart from drawing the old number by chance: without it, one rolling upgrade of 20,000 hosts in
about four would name a false twin.

The mark stays until an operator clears it, since a twin that has died looks just like one that was renamed. Not seen:
twins that share no server, and copies of a running machine's memory until one of their agents restarts.

## Names

Names were resolved one after another, before the timeout began. Feeding answers into a running survey would lose no time,
but would not cover `member add --address` or `now --remote`, which resolve elsewhere. So a command sets one limit for
its process, half of its timeout, and a list waits side by side. With a silent name server, `status --timeout 2` answers
after 1.0 s. The cost is that it waits out that half, even if it remembers every address.

## The chart

A checksum of the whole ConfigMap is the usual way, but adding one server would then replace every pod. Each kind of pod
carries a checksum of only the text that all of its kind read.
