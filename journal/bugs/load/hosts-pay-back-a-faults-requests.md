# Hosts paid back a fault's requests, and stayed wide for 9 s

Found by `SiteWithTwoOfThreeAnchorsCutOff`, once other fixes had shifted its packets, and traced by a model. The same code is in 0.7.0. No span was wrong.

**How it showed.** Three seconds after the heal, the site's widest host had 4.49 ms, against 4.42 before the fault. That lasted until 9 s after the heal.
The test's limit is 4.5, and its failures had been taken for the spread over seeds.

**Cause.** During the fault, hops grew faster than the mark, so hosts came early, and three quarters of their requests were beyond their share.
A server averages that surplus over at least 64 requests, which is several seconds in a small site. While any is left, it holds the mark near the 95th percentile of hops. So no host mended an unlucky exchange.

**Fix.** An unpaced server forgets the surplus when a hop is under half of the mark, and over 1 ms under it. If hosts still come early, one or two requests bring the high percentile back.

The table has the test's width, and how many of the swarm's first seeds play differently.

| the surplus is forgotten when a hop is | seeds | median, ms | 4.5 ms or more | swarm's runs changed |
| --- | --- | --- | --- | --- |
| never, in 0.7.0 | 15 | 4.495 | 7 | |
| never, before the fix | 15 | 4.506 | 8 | |
| under half of the mark | 10 | 4.405 | 0 | not measured |
| under a quarter | 10 | 4.407 | 0 | 29 of 40 |
| under a quarter, if the surplus is over a half | 15 | 4.450 | 0 | 12 of 40 |
| under half, and 1 ms under it (chosen) | 15 | 4.406 | 1 | 14 of 60 |

Without the 1 ms, the rule also acts where hops are a few microseconds and differ severalfold.

**Cost.** Hosts no longer ask less than their share for some seconds after a fault. A paced site is as it was.

Test: `Crowd.PaysNothingBackForTheEarlyRoundsOfAFault`.
