# Several source ports

**Problem.** Routers choose among parallel paths by a hash of the ports, and a server had one port. So each pair kept its path, however long or dead.

**Decision.** A server sends from 16 ports, always to the other's control port. Eight unused bytes of the header say which paths have delivered the other way.
A poll or its reply takes any path whose last datagram arrived. All else keeps to one path, which is the control port's while that works.

Harrowgate with 40 hosts and its usual faults, in the simulator. Headline half-widths in ms; the old design at seed 1, the new at seeds 1 to 3:

| each link has | one port | 16 ports |
| --- | --- | --- |
| one path | 4.18 | 4.18 to 4.19 |
| eight, up to 30% longer | 4.85 | 4.23 to 4.24 |
| four, of which one dies | 4.83 | 4.19 |

With 12 servers and one of Chicago's four uplinks dead, 5.42 became 4.21 to 4.23.

## Other designs

| option | why not |
| --- | --- |
| A random port for each poll, with no feedback | A prototype gave 4.22 to 4.32 on unequal paths. A firewall that passes one port would drop 15 polls in 16, and heartbeats would still die with their path. |
| Replies to the port that asked | Each port then needs its own protection from floods, and a path is of use only if it lives both ways: 9 in 16 when a quarter are dead. Not built. |
| Every message on two paths | Twice the packets, and one pair in 16 still fails. Not built. |
| Poll the quickest path more often | The table leaves 0.05 ms to gain. Not built. |
| Fixed ports above the control port | Those may be taken: local clusters put servers three ports apart. |

No timer judges a path, since round trips differ a thousandfold. One has failed when a datagram that left later has arrived by another.
Only when nothing arrives at all does the sender try the others in turn.

The other ports' packets have a queue of their own, which gets a tenth of the thread. A flood there looks like dead paths, and servers fall back on the control port.
The sockets that only send were to have the smallest receive queue. But transmit stamps are charged to that queue, so they have a filter that drops everything instead.

## Floors

A floor from coordinates holds on every path. A declared one may have been measured on the old one, and a quicker path that beats it one way gives wrong spans
with no alarm. So such a link keeps to the control port, and loses this protection from dead paths, until the operator sets `floors_hold_on_all_paths`.
Polls that are under way when a floor is declared are dropped.
