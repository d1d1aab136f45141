# Time closes on UTC at less than 50 ppm

Found by a model that fixed [the lean](../utc/time-runs-away-from-utc.md), in the simulator. UTC's intervals stay right.

**While an anchor was away,** time closed at half of what that anchor could follow, and a frame counted as the shortest time between any anchor's reports: 21 to 25 ppm.
It now closes at all of β − ρ, by the median time. The cost: an absent anchor whose oscillator is at its bound has no slew to spare.
Test: `Regional.TimeClosesOnTheWallClocksAtFiftyPpmWhileASiteIsAbsent`.

**Open: with heavy jitter.** Against an oscillator that is a full 100 ppm off, the rate is about 44 ppm with 0.5 ms of jitter on the LAN, and 37 with 1 ms. The 50 ppm
are then all of the slew, so every edge that jitter sets back is lost for good. [A longer lead](lean-widens-harrowgate.md) was tried. Up to 0.6 ms, it cost width and gave 47 and 38.

Test, expected to fail: `tests/cases/steering/lean-slowed-by-jitter.toml`.
