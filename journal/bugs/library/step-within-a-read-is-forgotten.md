# A handle forgot a step that came within a read

A model noted the second way from the code, and another ran both. The wall clock stepped forward by 200 ms and back, beside a paused agent. A handle that had covered the step then gave spans that didn't.

**Cause.** The quick ways to read stay open while a mark of the wall clock's steps is what it was at the last full check. A step back restores it, so whoever saw a step had to clear it.

- `spanclock_read_all` notes a step that comes between two scopes, and didn't clear the mark.
- A thread that was held across both steps stored its old mark, and cleared it only some instructions later.

**Fix.** The mark includes the version of the handle's memory, which changes for good when a step is noted.

**Cost.** A multiplication at the first read of each tick. It was not timed.

**Test.** The case `step_within_a_read_is_forgotten`. On x86-64 it holds the thread at each instruction in turn, by the trap flag.
