# A bad link widens a scope that has its own steerer

**Fixed.** A model found three forms while it churned release 0.6.0 on real processes, and a fourth was a known issue. All were at feature level 4, and cluster time stayed narrow in each. No span was wrong.

| trigger | how it showed | cause | fix |
| --- | --- | --- | --- |
| The link between a region's two sites is cut | One site widened at the drift bound, and in the end refused reads | The region's anchors were related only by their own links, and its messages had no relay | Chains through a site outside the scope, and relays |
| A region's steerer alone loses its route to the other site | That site was three times as wide | No relay, and no reason to give up the office | Relays, and a successor |
| A site dies, and the witness is over twice `takeover_ms` away | No steerer was elected | A candidate gave up before the first answer came | It waits as long as the cluster's, and allows for each voter's round trip |
| The links of the steerer's site lose 60% | All sites had up to 2 ms, not 0.45 | It kept its office, and relied on the voters that it reached worst | A successor, and reliable voters first |

**Cost.** A server that doesn't answer a scope's steerer gets each message up to five times for a second, and twice after that. A report has up to 24 more links, and none while the scope's own are the shortest.

**Tests.** `tests/sim/faults/reach/`. [The journal](../../a-scope-steerers-reach.md) has the options and the figures.
