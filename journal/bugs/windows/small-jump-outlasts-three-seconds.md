# A small jump outlasts three seconds

**Open.** Found by the swarm, at seed 840001663. All clocks of a host jump back by 0.35 ms, which breaks an assumption. When the judge's 3 s of grace end, its upper edge is still 10 µs too low. No read is out of order.

**Cause.** The host's half-width is 0.46 ms, and its path has 0.3 ms of jitter. So every answer overlaps its span, and the jump looks like lucky packets. The span only slides to the news once an edge is 2 s old.
[The manual](../../../docs/clocks.md#when-all-clocks-jump-together) allows about 4 s for such an error. No fix was tried.

**Test.** The open case `small-jump-outlasts-three-seconds`. That seed lost its trigger when packets changed, so 70 hosts now jump on such a path. One was still wrong at each of 60 seeds.
