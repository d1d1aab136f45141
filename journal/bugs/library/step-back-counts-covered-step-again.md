# A step back made a handle cover an earlier step twice

Found by a tester of the fixes, a model. It came with [the handle's memory of
steps](../steps/step-back-hides-step-forward.md). On a cut-off host the wall clock stepped 300 ms forward and back, and an
open handle refused while a new one read.

The agent was credited only with the net change of the page's sum. The handle now follows that sum as it does the
clock's, and credits each rise. It takes the slow way to read while the two differ, so as to see the agent catch up. A
handle that sleeps through both a step back and a step forward of the agent's may still cover the latter twice until the
next sync, which is safe.

`ClockFaults.AStepThatTheAgentHasCoveredIsNotCoveredAgain` and the case `step_back_counts_covered_step_again` show it.
