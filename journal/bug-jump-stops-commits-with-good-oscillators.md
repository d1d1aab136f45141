# With good oscillators, a jump still stops commits

Found by a tester of the fixes to PostgreSQL and UTC, a model. With `oscillator_ppm = 20`, one `now()` during a jump of five minutes closed time 86 s ahead, and commits
failed with 22023 after the sync. 0.3.0 closes all 300 s.

**Cause.** [The fix for jumps](bug-brief-jump-stops-commits-for-minutes.md) assumes that spans widen at 100 ppm or more (`closable_ns`), which is false below an `oscillator_ppm` of 29.

**Open; no fix has been tried.** It could use the era's own rate.

**Test.** The case `jump_stops_commits_with_good_oscillators`, which is expected to fail.
