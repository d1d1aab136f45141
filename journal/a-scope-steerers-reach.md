# A scope's steerer reaches what the cluster's does

## The problem

With one steerer for all scopes, a region had whatever the cluster had: relays around a cut link, chains of messages through any site, a verdict on which site is slow, and a steerer that leaves a bad place.
A scope's own steerer had none of those. A study found [three such faults](bugs/scopes/bad-links-widen-an-own-scope.md) on real processes, and one was known.

To find the whole kind, I played 87 scenarios with one steerer and with own steerers, and compared each site's widths in its region's and its own scope. They have six layouts, and faults aimed at each site or server in turn:
cuts in one or both directions, loss, slow links, lags, pauses, deaf sites, packet caps and cuts inside a site. A scenario counted as worse if some site's widest read was over 25% and 0.08 ms wider, or its mean over 20% and 0.04 ms.
**28 of the 87 were worse.** One had no fault at all: two sites whose best way leads through a third had 3.1 ms, not 0.33.

## The rules

Figures are a site's widest half-width in ms, in the simulator. Rules 1 to 4 were built together, so their rows show the scenario that needs each, and not what it gains alone.

| rule | scenario | one steerer | before | after |
| --- | --- | --- | --- | --- |
| 1. A scope's questions seek a relay, by the search that heartbeats use. An answer goes back the way that its question came | the steerer loses its route to the other site | 2.6 | 7.6 | 2.6 |
| 2. Anchors report their links to servers outside the scope, and the evidence chains through those | a region's link is cut | 0.65 | 6.1 | 0.67 |
| | a site of two is split | | 1.4 to 1.6 after 10 s | 0.63 to 0.66 |
| 3. A scope goes by the cluster's verdicts on a slow site and on a cut | all links of one of two sites are slow | 0.37 | 2.4 | 0.69 |
| 4. The steerer names a successor by the cluster's two tests, and relies last on voters that were lately absent | the steering site loses 60% | 0.46 | 2.0 | 0.48 to 0.56 |
| 5. A candidate waits `longest_round_trip`, and a voter is absent only beyond its own round trip | a far witness | | 2.7 after 7 s | 0.46 to 0.49 |
| 6. A steerer that has lost its majority keeps nobody from trying, and its site tries last | the steering site is deaf | 0.37 | 0.72 to 0.83 | 0.43 to 0.47 |
| 7. No voter goes on standby before it has accepted a frame | a takeover after a restart, with rule 4 | | 0.13 at 17 of 32 seeds | 0.08 to 0.09 at the 8 that I played again |

## Options that lost

- **Probing outside anchors,** so that they are stops with reports of their own. Each round would wait for far servers, and those would have to answer a scope that they aren't in.
  A stop gets no pin, so any instant of its counter will do, and the two anchors' links are enough. The price is that a chain has only one outside site.
- **Reporting every outside link.** A site's report would grow with the cluster, forty times a second. A way through a stop is shorter only if each leg is, so an anchor leaves out stops that are further than its furthest fellow anchor.
- **Relays by the transport's own record of paths.** It keeps none between sites that have a floor. And a relay that is kept up by whatever arrives through it never ends, since each side answers the other.
- **Resigning when the voters that answer well are no majority,** as the study's trial did. It reached 1.1 ms, and the lossy site took the office back. By reading, the cause is the standby voters, which give way to anybody:
  the new steerer relied on voters in the list's order, lossy ones included, and put sound ones on standby. The trial's rule that the last steerer's site tries last is part of rule 6.
- **Resigning in favour of the successor,** as the cluster's steerer does. On a lossy link that message is the one that gets lost. So every claim names the successor, and the term goes on until it is displaced.

## Wrong guesses

- *A longer wait is all that a far witness needs.* The candidate then won, but its first claim took longer than `takeover_ms`, so it counted the witness absent. Rule 6 let a rival in, and the two took turns every 0.43 s.
- *Lateness over the region's voters is the cluster's test.* Among three sites, the median is the better of two, and a site counts as late only if all three of its anchors miss a round. The region handed over after 6 to 40 s.
  With the greater of that and the cluster's own figure, it takes 0.4 to 5 s. In a region that is cut off, the cluster's figure is high everywhere, and hides the other.
- *The median voter stands for a quorum.* Once votes had weights, the slow site of a region of 5 + 4 servers kept the steering, and the other had 3.6 to 3.9 ms after 12 s. By the lateness of a quorum it has 0.6 to 0.7.
- *The order of the voters is free.* Putting a restarted voter last sent it to standby before it had seen a frame. The next steerer then had a voter that had forgotten in its first majority, and by reading allowed for the longest hold. Rule 7 mends that.

## What is left

With rules 1 to 7 and base pins, and before votes had weights, 3 of the 87 scenarios were worse than with one steerer. One was that region of 5 + 4. The study's three scripts pass on real processes.

- Where a two-site region's link is cut and the cluster makes one site pay, the region shares the cost: 1.15 ms each, against 0.74 and 1.8.
- Beside a slow site, a region's sound sites have up to 0.69 ms for a while, and 0.46 to 0.5 on average, against 0.37 with one steerer.
- If the steering site goes deaf, the takeover once took 1 s, and the others had 0.57 ms. I didn't trace that.
- A steerer's messages take one relay, and a chain one outside site.
