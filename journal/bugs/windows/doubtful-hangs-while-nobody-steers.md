# `doubtful` times out while nobody steers

Found by the tester of the core's fixes, a model. The fix for [a sync with far servers](window-starts-after-a-sync-with-far-servers.md) caused it, and no release has it.

With three servers of five down, a host synced with the other two at a half-width of 1.3 ms, but `doubtful` exited 3 and listed no clear time.

A span counted as tested only once answers had bettered both its edges. That takes for granted that answers keep their width while the span widens. With no steerer both widen at the drift bound, so an answer that misses an edge by a few microseconds misses it for good. A span that a step of the wall clock had set aside waited likewise, for an answer no wider than itself.

Now an answer also tests a span if it misses neither edge by more than the drift since the last test, nor by more than the span's half-width (`matches`). With a steerer, a jump of that size is hidden by drift as well. A larger jump puts one edge that much further from the answer's, so it still puts off the test.

Not chosen: to widen the span to the answer, which costs width and throws away the evidence of a jump; and to count any sync during an outage, which brings the first bug back.

The cost: wide answers test a span after as little as half the time. Spans are computed as before.

Tests: `doubtful_hangs_while_nobody_steers`, `Windows.AnswersThatWidenWithTheSpanStillTestIt` and `Windows.AndOneThatAStepOfTheWallClockSetAside`. `Windows.AJumpThatWideAnswersHoldIsNotTakenForTestedWhileReadsAreWrong` guards the other side.
