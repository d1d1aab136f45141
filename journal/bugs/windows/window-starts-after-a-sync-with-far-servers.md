# A window starts after a sync that could not have shown the jump

Found by the tester of ledgers, a model.

A host jumped 2 ms while it could reach only servers 8 ms away. Its own servers showed the jump later, but the window began at the last far sync, and the wrong span was listed as clear.

Any sync counted as a test. Now a span is tested only once answers have bettered both edges of the host's narrowest span. Windows start there, the notes keep that time for the next agent, and `doubtful` waits for it.

The cost: windows start earlier on jittery paths. A host that can't reach its own site lists no clear time until its site's span has grown as wide as its cluster's.

The tester's script set no scene in one run of six, and in most on a busy machine, because drift had covered the jump. The case jumps 1.5 ms more after the stamp.

Tests: `window_starts_after_a_sync_with_far_servers`, `Windows.AnswersThatAreTooWideToShowAJumpDoNotPutOffItsWindow`.
