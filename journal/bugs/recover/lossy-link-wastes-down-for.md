# A lossy link still wasted `recover --down-for`

A known issue, from a tester that was a model. With 60% loss between two sites, the command exited 0, and one site's scope stayed at 82 ms.

**Cause.** The word waited 3 s for a round that enough anchors of every site had answered. With such loss there often was none, and the credit was spent without that site.

**Rule.** The 3 s count from the last answer of any anchor of a site that is lacking.

**Cost.** While only some of a site's running anchors ever answer in time, the command times out. It can be repeated, since nothing is spent.

**Test.** The case of this name.
