# A server forgot a time that it had just regained

Found by a tester of the fixes, a model. A server's span had passed the refusal limit. It got the time back, was killed within 500 ms, and
came back without it. Three others rebooted just then, and the cluster waited for a new era.

**Cause.** The note is written twice a second, and at once when the server gains or loses the time. A span that nobody could read counted as having it.

**Rule: having the time means that it can be read.**

Tests: `note_keeps_lapsed_span`, and `AfterAStep.TheNoteIsDue*`. The tester's script gave up if the server took over 480 ms to get the time. On so slow a
machine the case now passes without meeting the bug, which the unit test meets on any.
