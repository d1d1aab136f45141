# A brief jump of a host's clocks stopped commits for minutes

Found by a tester of PostgreSQL, a model. One `spanclock.now()` during a jump of five minutes made each commit fail with 22023 for that long,
though the host was right again after a sync. 0.3.0 did so too.

**Cause.** Every use of the clock closes the time that is past, so that a promotion's gap is short. That mark never falls, and stamps must be above it.

**Fix.** Time is closed only up to the last sync, unless a snapshot asks for more. This first worked that moment out from the span's width, which
[failed for small jumps and good oscillators](jump-stops-commits-with-good-oscillators.md).

**Left.** A snapshot that was given during a jump must [still stay final](../../what-a-database-cannot-tell.md).

**Test.** The case `brief_jump_stops_commits_for_minutes`.
