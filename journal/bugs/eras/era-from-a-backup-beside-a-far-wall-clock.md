# An era began below old stamps, beside a wall clock that was hours ahead

The manual admitted it. A scenario showed it: two of three wall clocks were three hours ahead, and an era went by them. The disks were put
back, one of the two servers died during the wait, and stamps went back by 88 s.

**Cause.** An era starts above the furthest wall clock, but a clock counts for an hour beyond the majority's at most, so that a broken one can't
take the date with it for good. A silent server counted as behind. So the limit depended on who answered, and could be lower than a missed era's.

**Rule: only all servers together outvote a wall clock.** While one is past the limit and a server is silent, no era begins, and `status` names
the clock. It costs an outage in that case, until the clock is set, or the server is back or removed.

Dropping the limit would be simpler. But eras begin after power cuts, which is also when clocks come up with any date, and cluster time closes
a lead at 13 s a day. Waiting whenever one clock is far ahead would let one server stop the cluster.

**What stays.** Stamps may pass the limit by following an outvoted clock, if its server is an anchor: at `found`, or by months of slewing.
Disks from before that, beside that clock, look just like current disks beside a broken one.

**The same mistake elsewhere,** from a tester's reading. With `--trust-wall-clocks` an era began at the disk's time, carried on by the wall clock. Other
servers may have steered on for weeks while that disk was off. It now begins no lower than the furthest wall clock, and above any frame that a host
knows of and the disks don't. With slow wall clocks, stamps had gone back by 21 s.

Tests: `era-from-a-backup-beside-a-far-wall-clock.toml` and `trusted-wall-clocks-behind-hosts-frames.toml` in `tests/sim/faults`, and `Eras.OnThatWordANewOneBeginsNoLowerThanTheFurthestWallClock`.
