# A region that comes back starts wide

**Mended** (K114). The swarm found it on 0.5.0, and again with base pins, at seed 977200173. A region is renamed, and gets its name back after 2 s. It then started at three times the cluster's half-width.

**Cause.** The cluster dropped the tether of a name as soon as that left the roster, to bound the size of its frames. So the region resumed by the padding, which is two widths, and not by its grant, which is one.

**Fix.** A name keeps its tether while the list is no longer than that of the largest roster, so no frame is larger than before at most. To the tether, the absence is then the same as a power cut.
The case `region-that-comes-back-starts-wide` has 30.5 ms where it had 45.6, beside a cluster's 15.

**Cost.** A name that has ended keeps its tether in each frame until the next era. After a gap the tether has no bound, so a region that returns then is as wide as before.

**A wrong guess.** The reviewer, a model, first let the judge allow the width, since the specification lists it as a cost. That made the open case pass with no change to the product, which is how it was noticed.
