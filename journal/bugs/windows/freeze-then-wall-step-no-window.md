# A freeze that a step of the wall clock ended got no window

Found by a tester of the clocks, a model.

A host was frozen for 300 ms, and its wall clock was set right 20 ms after the thaw. Its reads in between were 300 ms out of
order, and it reported no doubtful window. Covering the step had widened the span, so the next answers fitted.

**Rule: keep the span that programs read until an agreed answer, no wider than it, has tested it.** The agent sets it aside
when it covers a step, and when it gives up its span because servers contradict each other, which was the same mistake.

It costs nothing in width.

Tests: `freeze_then_wall_step_no_window`, and `Windows.AStepOfTheWallClockThatEndsAFreezeHidesNothing`.
