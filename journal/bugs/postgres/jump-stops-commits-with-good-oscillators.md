# With good oscillators, a jump still stops commits

Found by a tester of the fixes to PostgreSQL and UTC, a model. With `oscillator_ppm = 20`, one `now()` during a jump of five minutes closed time 86 s ahead, and commits
failed with 22023 after the sync. 0.3.0 closes all 300 s.

**Cause.** [The fix for jumps](brief-jump-stops-commits-for-minutes.md) assumed that spans widen at 100 ppm or more, which is false below an `oscillator_ppm` of 29.

**Fix.** Time that nobody has asked for is closed only up to the span that the agent published at its last sync, which no later jump moves. That needs no rate
and no limit for a healthy width. It also ends the failures after a jump of 10 to 14 s, which fitted in a healthy span.

**Rejected.** The era's own rate would have left those, and with `oscillator_ppm = 20` a healthy span hides a jump of over a minute.

**Cost.** A promotion's gap begins earlier by the age of the last sync. A commit copies the page's slot once more, which was not timed.

**Tests.** The cases `jump_stops_commits_with_good_oscillators` and `small_jump_stops_commits`. Jumps of 13 s and 300 s closed no time ahead with the agent
running, paused, cut off, or cut off and restarted.
