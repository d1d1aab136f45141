# Open: what 2,000 fresh seeds showed with leases

`spanclock-lab swarm --seeds 2000 --first 63000001` on 29ba6a8c checked 191 million reads. None was out of order.

| failure | seeds, less 63000000 |
| --- | --- |
| A site's or region's span grew faster than the drift bound, by 8 to 120 µs | 127, 235, 318, 1850 |
| The cluster's span did so by 9 µs, and a sound host reported a window | 1217 |
| A region refused reads with no fault in force | 941, 1096, 1605 |
| Spans were wider than the judge allows | 19 more; the worst are 1054 and 1292 |

The first two rows had five causes: [a step that ended a lease](wall-step-ends-a-lease.md) (318), [a late agent](late-agent-widens-a-lapsed-span.md) (127), [a new era](new-era-drops-a-live-lease.md) (1850),
[a first lease](../windows/first-lease-in-a-new-era-looks-like-a-jump.md) (1217), and [the judge](../../judging-leases.md#what-a-lapse-may-cost) (235).

Two forecasts of commit waits were loosened at about the same time, in 86353196, and a second reader rejected that.
One still plays 12 s in place of 5, and the other has its limit of 10% again. [A later entry](../../sorting-the-wide-seeds.md) has the causes of those, and of many wide seeds, 1054 among them.
