# A paused server missed a step before chronyd's first update

Found by a tester of the fixes to UTC, a model. It is [the bug of a step before that update](step-before-first-update-misnumbers-pulses.md), with the server paused from just before the step until the update. Reads missed UTC by the step's second.

**Cause.** That fix sees only moves between two replies that say "unsynchronized".

**Fix.** A first update ends the doubt only if the server heard chronyd within half a second before it.

**Left.** A step within that half second. Telling it from chronyd's own first correction takes chronyd's correction while it was unsynchronized, which the server [now reads](first-update-is-believed-unchecked.md).

**Test.** The case `paused_server_misses_step_before_first_update`.
