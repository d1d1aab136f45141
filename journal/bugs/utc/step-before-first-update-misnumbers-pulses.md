# A step before chronyd's first update misnumbered the pulses

Found by a tester of the fixes to UTC, a model. chronyd followed pulses, numbered by an NTP server with `xleave`. It restarted, and the wall clock was stepped by a second in the poll before its first update.
Reads missed UTC by that second, with the reference `good`. 0.3.0 gave no wrong read.

**Cause.** [The first update is believed](mended-receiver-stays-wide-for-hours.md), and the server's own samples give way. But this one rested on measurements from before the step, and the server didn't watch the wall clock
while chronyd was unsynchronized.

**Fix.** It does now. A move of over 1 ms between two such replies keeps the first update from ending the doubt.

**Cost.** After such a move, it takes another restart of chronyd to end a doubt early.

**Left.** [A step within 50 ms of the first update](first-update-is-believed-unchecked.md) still passed, as chronyd's own `makestep` comes then too. [A paused server](paused-server-misses-step-before-first-update.md) made that longer.

**Test.** The case `step_before_first_update_misnumbers_pulses`.
