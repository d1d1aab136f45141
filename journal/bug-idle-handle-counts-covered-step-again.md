# An idle handle counts a covered step twice

Found by a tester of the later fixes to the library, a model. On a cut-off host, after a wall step of 300 ms and back,
it was refused while a new handle read. In 0.3.0 it read.

**Cause.** `ClockMemory::follow_steps` credits only the changes of the page's sum that it happens to see.

**Open.** No time. To try: credit by the slot's upper edge.

**Test.** `tests/cases/library/idle_handle_counts_covered_step_again.py`, which is expected to fail.
