# What a steerer for each scope costs

All figures are from the simulator. "The trial" is the first sketch of [the design](own-scopes-on-paper.md), on release 0.4.0, and its figures are not measured again here.

## While all is well

The trial cost 12% more control packets, and `harrowgate-scopes` missed its limits of 0.18 and 0.5 ms. Below is that scenario with `--scale 0.01`,
and with no excuse for the site that is cut off.

| | seeds | control packets a second | saves a second | site: median, headline | region: headline |
| --- | --- | --- | --- | --- | --- |
| the trial (16,300 packets without it) | | 18,300 | 46 | 0.19 ms | 0.68 ms |
| level 3 | 1 | 14,800 | 4.8 | 0.098, 2.09 | 0.417 |
| level 4, every claim to every voter | 1 | 17,500 | 5.1 | 0.094, 0.168 | 0.416 |
| **level 4, to a majority and one more** | 1 to 4 | 16,460 to 16,830 | 6.3 to 6.5 | 0.093, 0.169 to 0.175 | 0.399 to 0.418 |
| that, with a scope's frames and calls half as often | 1 to 4 | 15,030 to 15,400 | 6.1 to 6.5 | 0.098, 0.172 to 0.179 | 0.417 to 0.427 |

So the widths and the saves are won back, and **the packets are not: level 4 sends 11% more.** Leaving the other voters on standby saves 1,040 a second.

Half the rate would leave 2% ([the patch](own-scopes-costs.patch)). We kept the full rate. The median is 5% narrower, and a voter gives up on its steerer only after four lost claims, and not two.
The next thing to try is to let five of a large site's servers vote for all.

We guessed that leaning toward a jittery wider span cost a site width. It doesn't, measurably. Over three seeds the headline was 0.171 to 0.175 ms when aiming at the wider span's center, 0.173 to 0.185 at its
nearest point, and 0.165 to 0.177 with a dead band of 1 ms. So it aims at the center.

## In a cut

The worst half-width in a site's own scope, of any host, at seed 1. The files are in `tests/sim/faults/cuts`, and those over 20 minutes in `bench/scenarios`.

| scenario | ms |
| --- | --- |
| `site-cut-off-for-ten-minutes` | 0.173 |
| `two-sites-cut` | 0.143 |
| `split-two-and-two` | 0.164, and 0.408 in the region |
| `cut-off-with-a-liar` | 0.245 |
| `cut-off-with-reboots` | 0.226 |
| `two-reboot-late-in-a-cut` | 2.6 just after the reboot, and else 0.155 |
| `half-lost-then-recover` | 0.180 |
| `most-lost-then-new-era` | 0.166 |

## Where a scope is worse off

A scope can no longer take its time from the cluster's, wider by a fixed D. Sites have three servers, and the cluster's half-width is 4 ms.

| a site | its own scope at level 4 |
| --- | --- |
| has 7 of its 12 servers down for a minute | widens to 19 ms, and then narrows by 0.15 ms a second |
| loses power for a minute | 40 ms by its ties, and narrow after four minutes |
| the same for 50 s, with `recover --no-host-survived` | 38 ms, and 0.44 ms within 2 s of the word |
| the same on another continent, for two minutes | 216 ms, and 0.47 ms within 2 s of the word |
| loses power for 15 minutes, or returns on empty disks | refuses, until its era's wait is over or an operator vouches |
| returns on disks from before a cut of four minutes | 145 ms |
| has its servers replaced while it is cut off | 1.0 ms as the change ends |
| has its region's name given to other sites while it is cut off | those refuse in the region until the cut heals, and are then 39 ms wide |
