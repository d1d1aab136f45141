# A second restore ignored the hosts' frames

Found by the tester of the core, a model. With all wall clocks a day slow, an old backup was restored, and then a newer one. The second unattended era began 15 s below earlier reads.

**Cause.** A host's [stored frame](every-wall-clock-slow-after-a-restore.md) counted only if its era's number was at least the disks'. But numbers follow the wall clocks, so the era between the restores had a lower one.

**Rule.** A stored frame counts whatever its era.

**Cost.** None known, since the frames of earlier eras lie below the disks'.

**Test.** `OtherClocks.TwoHostsShowAFrameThatNoClockMoves`.
