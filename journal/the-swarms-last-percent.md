# The swarm's last percent

**The problem.** With own steerers and no leases, 12 of 2,000 seeds from 5202700001 failed by width or by a refused read, and 10 of 1,000 from 5701000001. The aim is one in 1,000.
Slower links were thought to be the commonest cause. We cut the seeds down to the faults that they need, and traced most of them.

| cause | seeds of the 22 | |
| --- | --- | --- |
| A scope had no frames for seconds, and took no credit for that gap | 10 | By their faults; three were traced. Most lacked a permit, which leases end. Two had a `--down-for` |
| A starting host stayed with a far site whose floor it had disproved | 3 | mended |
| The only link between two sites slowed, and the majority paid | 1 | mended |
| A new steerer took a lost shortcut for a fault | 1 | mended |
| A rebooted host held its first span back past 3 s | 1 | mended in the cluster's scope |
| A starting host heard its nearest sites late | 1 | 5202701296 |
| A host whose site was down to one server stayed wide | 1 | 5202700676. By reading, it prefers a far site of its region to a near one outside it, as it is meant to |
| Two sites of a region kept links to one server only | 1 | 5202701215. The region's steerer judges the anchors of both by turns, and all widen until reads are refused |
| Not traced | 3 | 5202701604, 5701000413, 5701000645 |

## What was mended

Each scenario shows one of the four changes, and was played at new seeds.

| rule | scenario | seeds that fail, before and after |
| --- | --- | --- |
| A host awaits a floor's verdict only if it has an exchange from before the beat. | `first-choice-by-a-false-floor` | 33, 0 of 100 |
| Of two sites, one that is a majority doesn't pay for their link. | `only-link-slows-beside-a-majority` | 20, 0 of 20 |
| | seed 5202701867 | 6, 0 of 10 |
| While a site is absent, a new steerer takes the routes as it finds them. | `new-steerer-lacks-the-shortcut` | 3, 0 of 8 |
| | seed 5202700615 | 3, 0 of 12 |
| Only the packets' own delay earns a first span the longer hold. | `rebooted-host-finds-servers-whose-pins-differ` | 5, 0 of 30 |
| | `seed-71010588` | 5, 2 of 30 |

**The floor.** A host stays with a site while its floor is on trial, since later exchanges may show that the host's own counter was at fault. They show that against an earlier exchange. A host that beats the floor at once has none,
so it waited for up to a second for a verdict that could only go one way, while it knew of a site ten times narrower. An earlier attempt had guessed that its offers were stale.

**The only link.** Nothing tells its two ends apart, so they shared it. But a cut would cost the majority nothing, and the rule on width binds it. The minority now pays, which doubles its share. After ten minutes the delay counts as distance, as it did.

**The shortcut.** A steerer with no history calls a route longer if the sites' reserves don't cover it. Those may have counted on a third site, and an older steerer would have seen the direct link unchanged.
The cost: if a link is slow while a site is absent and the steerer changes, the sites share that delay.

**The hold.** A host's hop is its half-width less its servers' narrowest pin. Servers that have drifted apart made that 4 to 14 ms on a path of 0.1, which passed for a queue. A hold of 1.5 s then followed a back-off of 2 s.
Our first form left that difference out of the hop altogether. It broke `harrowgate-while-time-leans`: at 4 seeds of 60, a host then gave a first span of 11 ms, where a short wait would have given 4. So the difference still holds a span back, for the usual 0.3 s. That fails 0 seeds of 120.
The hold of a narrower scope's first span has a test of its own, which is unchanged. Both runs that still fail are refused in a region's scope.

## What is left

With the first form of the hold, and still without leases, 7 of 1,000 new seeds from 5702000001 failed. None gave a wrong answer. Samples of that size can't tell 7 from 10.
Once leases were built, we played 11 files of the first kind again, and 10 passed. Seed 5202700748 still leaves a site wide after its `--down-for`.

| seeds | what happens |
| --- | --- |
| 5702000170, now `first-span-from-the-second-best-site` | A first span of 1 ms is not held back, though another site would give less. It takes the place of `seed-23`, which showed a wide first read only at level 4. |
| 5702000932 | All links of one of two sites slow. The other is a majority only with a third site's lone server, so the two share the delay, and the judge binds the majority. |
| 5703000226, and perhaps 5701000413 and 5702000721 | The run ends 2.4 s after a new era begins, so no read counts toward the final width. |
