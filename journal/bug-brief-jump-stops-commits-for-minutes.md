# A brief jump of a host's clocks stopped commits for minutes

Found by a tester of PostgreSQL, a model. One `spanclock.now()` during a jump of five minutes made each commit fail with 22023 for that long,
though the host was right again after a sync. 0.3.0 did so too.

**Cause.** Every use of the clock closes the time that is past, so that a promotion's gap is short. That mark never falls, and stamps must be above it.

**Fix.** A jump widens the span as the same length of drift would. So from a span that is wider than a healthy one, time is closed only up to where the
last sync can have been, unless a snapshot asks for more.

**Cost.** If the primary's host was wider than 5 ms, a promotion's gap begins earlier, by 10 s for each millisecond.

**Left.** A jump of under about 14 s fits in a healthy span. Commits then wait for it, and fail for up to 4 s. A snapshot that was given during a jump must still stay final.

**Test.** The case `brief_jump_stops_commits_for_minutes`.
