# Estimating commit waits

**Problem.** Coordinates and `anchor_sites` take New Jersey's wait from 7.2 ms to 0.5, and nothing told an operator so. The one estimate there was, a quarter of the worst
round trip less its floors, said "35.4 ms at best" of a cluster that gave 27.1. It ignored that servers relate London to Tokyo through other sites.

**Decision.** `init` and `status` give the steerer's own `shape.cc` three anchors for each site, with the delays by the best chains. To that they add the frame's age, the host's hop, its drift and the margin.
The warnings about the expected half-width use the same shares.

| option | why not |
| --- | --- |
| A formula for each pair | Widths depend on all sites. With coordinates, Carteret gets half of Ashburn's. |
| The best placement, by a linear program | It says what could be had, not what the steerer does. |
| Run the simulator | It is never linked into the product, and takes a second for each row. |
| Hosts' reported widths, for the local part | Cards are up to 4 s old, and taken at a span's widest. Just after a change they would mislead. The price is that hosts which are further from their servers than those are from each other wait longer than it says. |

## Accuracy

Each figure is one site in one scope under one placement, foretold from the statuses of a run with no coordinates and no favourite. It counts as a miss if it is over 10% and over 0.1 ms from the
simulator's median wait. Drawn layouts have two to six sites in a city, a country or the world, routes of 1.7 to 3.5 times light that are up to 25% lopsided, and local round trips up to 0.6 ms.
Half are at feature level 3, and half at 4. Each batch was new when it was first run.

| step | misses in drawn layouts | in seven scenario files |
| --- | --- | --- |
| The best link of each pair; statuses after 5 s | 35 of 5,250 (seeds 1 to 40) | 11, in harrowgate-lan |
| Statuses after two minutes, since a server's usual round trip starts from its first few | 17 of those 35 | none in that file |
| The median link, since pins must fit every pair of anchors; statuses after a minute | 4 of 5,632 (101 to 140) | 17, in cloud |
| A link's best exchange is itself late under jitter, which had been counted twice; and a true median of an even count | one in the first four layouts of 201 to 240, and 2 to 3% short between near sites | none |
| The upper quartile of the links | **5 of 3,138** (301 to 324), by at most 1.25 times the allowance | none |
| The age of a region's own frames. It had seemed negligible beside the region's geography, but a favoured site has none | four of those five are gone; the batch was not run again | |

Harrowgate-lan comes nearest to a miss among the files, at 0.92 of the allowance, from noise in its local round trips. The test suite keeps four of the files and four layouts.

**Lopsided loops.** A round trip hides its own asymmetry, but a loop of three sites that is quicker one way does change the shape. So each status now gives a link's skew against the servers' spans. Without it, 19 of 272 figures missed in four layouts that otherwise had no miss.
`init` can't know that, and was tested on even links only. For Harrowgate's, which are up to 10% lopsided, it gives 0.45, 0.45, 3.64 and 7.31 ms, where real processes had 0.48, 0.48, 3.79 and 7.60.

**Which round trip `init` wants.** Servers filter out some of the jitter. With the least round trip, 2 layouts of 40 had a miss, all short. With the mean it was also 2 of 40.
With the figure halfway between them, 1 of 519 figures missed, in 60 layouts.

**Guesses.** Without coordinates nobody knows the floors, and without round trips nobody knows the routes. Both guesses take a packet to need 2.3 times as long as light, and say that they are guesses.
They are not within 10%: for Harrowgate with coordinates, the guess is 4.1 ms in Carteret and 4.7 in Chicago, against 2.7 and 5.1. So `status` takes `--place`, to try the true ones.

## Harrowgate with New Jersey favoured

At full size the median wait there was 0.475 to 0.502 ms in three runs, against an aim of 0.6. The headline was 4.03, 3.95 and 3.93 ms against an aim of 4.0, so one run missed.
Release 0.4.0, in turn with it, had 4.01, 3.90 and 3.90. Chicago's geography is 3.74 ms, which leaves 0.26 for a takeover and a busy machine.
Why this commit, at feature level 4, is 0.02 to 0.05 ms wider in its worst second was not looked into.

## A miss that was the hosts' fault

`init` later said 2.13 ms of a site with only hosts, where the simulator gave 2.42. A host leaves a site only for one that is an eighth narrower, and so kept whichever had answered first.
Before its first read it now takes any offer that is narrower.
