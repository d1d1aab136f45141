# As many anchors as the load needs

## The problem

On 128 virtual machines three anchors a site queued while nine servers idled. Pinning all twelve cured that, but took a
setting, and made 60,000 control packets a second among 48 servers. At 256 servers in 32 sites the steerer sent a frame of
about 18 KB to each, twenty times a second.

## How many

| option | outcome |
| --- | --- |
| Always pin all | Not taken. It more than doubles the control traffic of a quiet cluster for nothing. |
| Go by the reply threads' load | Not built. They were nearly idle; the queues lay ahead of the packets' stamps. |
| One anchor for each 2,500 requests a second | Built. 17,000 had queued, and 4,000 had not. |

`spanclock-lab sim` at full scale, for 8 s without the files' crashes, seed 21. Hosts' median / headline in ms:

| | three anchors | by load | by load, but not on a quick LAN |
| --- | --- | --- | --- |
| cloud-busy | 6.6 / 26 | 2.41 / 3.55 | |
| cloud-recorded | 2.25 / 3.38 | 2.11 / 2.90 | |
| one-site | 0.091 / 0.159 | 0.106 / 0.208 | 0.091 / 0.154 |

We had expected more pins to be harmless on a quick LAN, since the median server does get narrower, from 52 to 39 µs. But the second
best goes from 21 to 30, and hosts got wider. So none are added where a local round trip is under 0.2 ms.

The steerer was pinned like any other at first, and two runs of cloud-busy had a false takeover as the hosts started. Load
no longer pins it, and three runs had none. That is too few to prove the cause. Waiting for the first frame before adding
anchors also left those without time for up to half a second, behind the queues of the first three.

## Which links to measure

Only the links that leave their pins no room set the width. So a third of an anchor's polls go round, and the rest go to the links with
the least room by the last frame, counting their age. A link that ages is asked until an exchange improves it.
An anchor asks three of its own site and nine others in a round, however many there are.

With twelve anchors a site on the network of `cloud.toml`, control packets fell from 60,000 a second to 41,000, with the next change
included. The far site's second narrowest server went from 1.43 ms to 1.41, and from 1.46 to 1.43 with a quarter of all servers lagging.
By count, 23,000 of those packets are polls and their replies, and 10,000 the frame's fragments.

## The frame's way

| option | by arithmetic, at 256 servers in 32 sites |
| --- | --- |
| Send it to a majority only | over 400 Mbit/s |
| One copy for each site | over 100 |
| Differences from an acknowledged frame | about 100, and the quorum would have to know what a frame is |
| Eight copies, each passed on to 31 others | Built. |

Heartbeats still go directly, and name the frame by its digest, so a takeover never depends on a relay. An acknowledgement means what it
did, so the safety argument is as it was. Followers first answered each heartbeat twice, before and after its frame. Now one is answered without
its frame only if the one before never got its own, and that answer brings the next frame directly.

Measured in the simulator, with Ethernet's, IP's and UDP's headers, in Mbit/s:

| | steerer out | steerer in | busiest other, out |
| --- | --- | --- | --- |
| 48 servers, all pinned | 25 | 22 | 4 |
| 256 servers in 32 sites | 68 | 80 | 7 |
| the same in eight regions, while followers answered twice | 86 | 89 | 10 |

What comes in is mostly the anchors' reports, which grow with the square of their number, up to the limit of 96.

On a busy shared machine the steerer's state machine took 5 to 6 ms a frame with 48 anchors, and 27 ms with 96 among 256 servers.
The policy and the check are the smaller part of that; most is the fixed cost of each packet.

On real processes, 48 servers that were all pinned took 400,000 requests a second for 15 s. The one takeover was that of the steerer that we killed.
