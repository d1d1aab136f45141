# First pins and a lost reply

## The problem

The swarm's seed 73 has a site of one server and a site of two, joined by a link that loses 3% of its packets. The era's first frame pinned
them at 0.03 and 15 ms, where sharing gives both 7.5. Pins reshape only at the slew, which took 0.2 ms off the 15 in the first second.

The first round had a report from only one server of the pair. An anchor is `alone`, and pays for its own links, if its site has too few reports
and no peer was pinned lately. The second test is there to forgive a lost reply, but before the first frame no peer has been pinned.

## Options

Each was played on that scenario's network with seeds 1 to 60, and in the swarm's first 300 seeds.

| option | fail, of 60 | in the swarm |
| --- | --- | --- |
| no change | 12 | seed 73 fails |
| the first frame waits up to 3 s for as many pins in each site as a source takes | 1 | seed 73 passes, and 210 and 300 fail. In 300 the era begins 0.43 s later |
| **no anchor is `alone` in a timeline's first frame** | 1 | seed 73 passes, and no other begins to fail |

We took the last, since it delays no era. If the peer is really gone, the other sites start with room left for its site,
as they would keep it had the peer died a frame later.

## What is left

The one failure in 60, and those of seeds 210 and 300, are on the hosts' side: the servers' spans are as narrow as the network allows.
A host's first span is wide, by about the way to a further site, and narrows at a later sync. The judge binds reads as soon as
the last host has the time, so whether it sees that depends on when the era begins. Nothing was changed for this.

## A wrong guess

**"The first frame came before its links were measured."** It already waits for those, and here they had been polled for two seconds.
