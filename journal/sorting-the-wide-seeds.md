# Sorting the wide seeds

**Problem.** With leases, about one fresh seed of the swarm in 100 failed as too wide. The aim is one in 1,000. One case had been moved to the open list, two forecasts had been loosened, and CI played 400 seeds in place of 700.

I took 54 such seeds, shrank 51 with `swarm --show`, and sorted them by their faults. That command takes minutes for a failing seed, since it plays the seed many times. **The aim is missed:** the mends below clear 13 of the 54.

## What was mended

A rate of 1% can't be compared in 200 seeds. So each mend was measured by itself on the shrunk scenario that showed it, at seeds from 9001 that I had not looked at. The figures are runs that fail.

| cause | mend | before | after | of the 54 |
| --- | --- | --- | --- | --- |
| A restarted voter answered first, in a site of three. The steerer went on blind, though a quorum remembered that nobody had steered. | It waits up to `takeover_ms` for voters that may remember. | 10 of 20 | 0 | 5, with the next |
| The same in a site of two, whose outside voter is always the last to answer. | the same | 9 of 20 | 0 | |
| A new steerer found the direct route too long for two sites' reserves, which had counted on a shortcut through the slow site. All three sites then had two long routes, and shared the delay. | A site that pays far more than both counts as absent for that test. | 12 of 12 | 0 | 1 |
| A region's one route blamed one site, and the cluster blamed the other. With both at fault, neither was. | The cluster's verdict decides. | 12 of 12 | 0 | 1 |
| A region's birth used all detours, but anchors reported only links with a shorter round trip than the direct one. A chain uses a link one way, so that dropped useful ones, and the steerer took the loss for a fault. | They report links up to twice that round trip. | 9 of 24 | 0 | 1 |
| A host with no servers published a span from the second best site. | See below. | 156 of 300 | 0 | 0 |
| The judge held a scope to a newborn's width, though the cluster had lost frames since the era began. | It expects a resume, as [rule 1](../spec/leases.md#base-pins) says. | | | 5 |

The third and fourth were built together, and each scenario has only one of the two causes. The wait for voters costs a scope that must go on blind anyway up to `takeover_ms` of drift: seed 64000462 went from 1.0 to 1.5 ms at 500 ppm.

**First spans.** A repeated request keeps its first time, so after one lost packet the best site's answer looked 200 ms slow. The host now asks afresh as soon as such an answer comes, and repeats its requests until it reads.
It also holds its span back for any hop over 0.1 ms, where the limit was 1.25 ms. That alone delayed first reads past 100 ms in two tests of the agent, since the hold ended only with a round. It now ends with the last offer.
The lost packet is too rare to measure this way: the case that showed it failed at none of 300 other seeds, before or after.

**The judge** is the one loosened test. After a gap, lost frames may have held the scope's birth and leased pins, so no steerer may be born again. Seed 410 is of this kind. Seed 555 no longer failed when I began.
CI plays seeds 1 to 700 again. Of the 300 that came back, 488 refused reads, as it did before these mends. A steered scope now goes on into an era that an operator begins, which mends it.

## The forecasts of commit waits

**Layout 204.** Site f's forecast was 11% short. Given the true delays, the estimate is still 0.04 ms below its pins: f lies on no longest cycle, and so pays for the jitter of whichever link binds it. All six sites were short, though.
Each server reports its best link to a site, and the upper quartile of those minima is too low. I did not find what had moved the figure by 0.03 ms since 297187fd.

Errors of the cluster's forecast, as shares of the test's allowance, in 352 figures from layouts 205 to 226:

| lateness of a link | mean | worst | root mean square |
| --- | --- | --- | --- |
| the upper quartile of the reports | -0.09 | 0.73 | 0.14 |
| **the latest** | -0.06 | 0.57 | 0.11 |
| one and a half times that | -0.02 | 0.71 | 0.13 |

**Layout 201 still plays 12 s.** A scope's steerer waits 150 ms before it appoints itself an anchor, in case a better server answers. The cluster's steerer ranks after it, and so waits too. Site a then had one anchor at its birth, and needs two to build on it.
[A patch](sorting-the-wide-seeds.anchors.patch) appoints them at once where all servers are needed, and the test then passes at 5 s. It is not applied, because it changes the packets of nearly every simulated run from its first second.
Of the 650 tests that I played with it, three then failed. One showed the bug of the detours. One had a median of 4.504 ms against 4.5, in the hosts' jitter. The third, `Bufferbloat`, had 5.47 ms against 4.5, and is not traced. All three pass without the patch.

## What is left

| seeds | what the trace shows |
| --- | --- |
| 64000502, 64000981, 65001771 | All servers of a cut-off site lose their disks, and have no time until the cut heals. The scope then narrows from the hosts' spans, and the judge allows less than their drift. I did not find why. |
| 63000620, 64000462 | One server of two restarts in a cut. A frame is made or claimed before the outside voter is back for good, so the credit is lost. |
| 64000603 | Just after a cut, one site counts as slow for one frame. That is the region's first, so the site narrows only at the slew. |
| 65001014 | A slow anchor counts as sound for one frame, which raises the other site's reserve for good. |
| 63000739, 63001074, 63001083, 64001792, 65000630 | The policy shares a long fault, or keeps room for an absent site, and passes the limit after 3 to 20 s. |
| 64001306, 64001893 | All servers reboot as one host's clocks jump. Its site takes the time from afar. |
| 63001292 | The best site's first three answers don't come, and the hold ends on a far site's span. |

The other seeds are not traced. [A list](bugs/scopes/seeds-from-63000001.md) has the first run's.
