# The health of a site

## The problem

`Finder` decided when to look for another site by nine flags and four counters, and `Pool` added three more. Nobody could say what a host would do in a given state.
And every paced host did it at once. In a crowd's cold start, 85% of the hosts that could read had left a sound site.

## The design

A pool's three counters were nested: each silent round is also without time, and each of those is unsound. So they became one ordered `Health`, with the length of its run.
A table gives, for each health, how many contacts a round asks and how long each may rest. The bursts of a search and the slow review of a guest were two mechanisms, and are now one.
`Finder` keeps two flags. The others are gone, or belong to a site or to the contacts.

It is plainer, but no shorter. `finder.cc` lost about 60 lines, but with `pool.cc` and the new rules the whole grew from 1,520 to 1,610.

| rule | what it does | in the study's trial |
| --- | --- | --- |
| narrowest scope | Where geography takes the cluster's scope past 3.75 ms, a paced host ranks servers, measures its hop, holds its first span back and compares sites in its narrowest scope | N, with a discount on the cluster's width |
| late frames and turns | Frames may be late by a pace, up to 1 s. Paced hosts take turns at searches and probes, and get contacts from all servers | H and P: five conditions on the search and the move, and random draws |
| two rounds | A paced crowd begins a search over two rounds | J |
| a guest's mark | A paced guest goes by the mark of the site that it uses, and moves again only for 0.5 ms | G, which never moved again, and so kept whichever site of the region it drew first |

Turns go by each host's own count of rounds, not by chance. `recover` waits until every host has searched, and among 30,000 hosts a random wait has a long tail.

## What each gains

The widest half-width in ms, with one rule left out. Each cell is one run, on a seed that we had not tuned on. Differences under 0.1 are noise.

| slice, and what is measured | all rules | no narrowest scope | no late frames or turns | no two rounds | no guest's mark |
| --- | --- | --- | --- | --- | --- |
| `guests`, seed 72: sound sites / guests; the limits are 1.4 / 2.5 | 1.55 / 2.45 | 1.82 / 2.65 | | 1.76 / 2.98 | 1.89 / 2.80 |
| the same, seed 73 | 1.12 / 2.33 | 1.11 / 2.53 | | 1.59 / 2.40 | 1.11 / 2.41 |
| `cut-off-crowd` at feature level 4, seed 71: a site's scope; the limit is 1.0 | 1.06 | 1.60 | 1.03 | | |
| the same: the busiest interface after the cut | 58% | | 87% | | |
| `cold-crowd`, seed 72: seconds until all have read | 6.8 | over 10 | 9.7 | | |
| the same: most hosts away from their sound site | 0% | 0% | 20% | | |

All of these ran with the servers' new rules for anchors and for capacity.

## What failed

- **The narrowest scope for unpaced hosts too.** In `longer-route-widens-a-site` a site's geography crossed 3.75 ms. Its host then spent its requests on the site's scope, and passed its limit in the cluster's on two seeds of six.
- **One turn in two rounds for as long as a site is silent.** By reading, a host whose whole region is down would take 12 s to reach a third contact. Only the start is spread.
- **Comparing a region's sites in the cluster's scope.** An eighth of 80 ms hides any distance within a region, so guests stayed 2 ms away beside a site at 0.5.
- **One contact for every paced guest.** In `lost-site-of-small-servers`, which has no regions, many guests drew a site 2.6 ms away, and one look in eight rounds kept them there.
  The headline was 5.4 ms, where it had been 3.7 before all of this. Such hosts race two sites again (5.0), and a guest that is over 2 ms away doesn't wait for its turn (4.6). Dropping the two rounds there did not help (5.1).
- **We blamed the contacts** when three of six servers stayed hot in a cut. A count of requests showed that those three had forgotten their capacity, and named no pace.

## What remains

`lost-site-of-small-servers` is still wider than it was. Half of its guests wait a round, and its sound sites also pass 4 ms under the new pace. [A review](crowds-after-review.md) later mended that, and the cold crowd's waves.

Guests spread evenly over equally near sites, whatever room those have. A cold crowd's hosts that meet one queue return together, a whole pace later, so the last reads after about 7 s.
