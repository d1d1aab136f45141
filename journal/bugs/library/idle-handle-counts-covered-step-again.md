# An idle handle counted a covered step twice

Found by a tester of the later fixes to the library, a model. On a cut-off host, after a wall step of 300 ms and back,
it was refused while a new handle read. In 0.3.0 it read.

**Cause.** A handle credits the agent with the changes of the page's sum of steps that it sees. Up and down again looks like none.

**Fix.** The page, now of format 3, also holds the sum at which it last turned down. A handle that owes something goes through that first.

**Rejected.** Crediting by the slot's upper edge needs no new field, but would set a step that only the agent saw against one
that only the handle saw, and so cover too little.

**Left.** A handle that idles through two such turns, or beside an agent of 0.3.0, may still cover too much until the next sync.

**Tests.** The case `idle_handle_counts_covered_step_again`, and `ClockFaults.NorIsOneThatWasUndoneWhileTheHandleWasIdle`.
