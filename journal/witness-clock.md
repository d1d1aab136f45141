# Checking the counter against a witness

**Problem.** A hypervisor can freeze or step `CLOCK_MONOTONIC_RAW` while the cycle counter runs on,
and a time namespace shifts it. A reader must notice by itself, since it may run before the agent.
The first plan was that elapsed time is always the range that covers both clocks.

**Why not always both.** The two are read some tens of nanoseconds apart, and the witness's scale is
measured, so the range is never empty and it grows with the scale's error. With clocks at exactly
±100 ppm there is no room for that under the drift bound: it would show as a span that widens too
fast. So the witness only has a veto. Within 2 µs, plus the blur and the scale's error, the counter
alone counts; beyond it the range covers both. The 10 µs margin pays for the dead band.
`Slot.WidensHonestlyAndNoFasterUntilItRefuses` holds growth to the bound for all 714 s, and
`Slot.IsRightOrRefusesAfterAnyJumpOfOneClock` walks the dead band in steps of 250 ns.

**What to compare against.** These were reasoned, not built.

| baseline | flaw |
| --- | --- |
| the last reading | a server reads every few microseconds, so a wild rate passes as many harmless steps |
| the first reading | the scale's error, or a second crystal, makes the allowance grow without end |
| moved once a second (chosen) | forgives 2 ppm, which is counted inside the oscillator's error |

**A change of rate is not a jump.** After a migration the old scale is wrong for good, and every
reading would part. Adopting the slope between any two partings would instead take a pair of jumps
for a rate. So a new scale must explain two partings in a row and every reading between them. In the
tests a change of 10 ppm or of a hundredfold costs at most three new oscillators, and a jump of 1 ms
every half second is never adopted.

**Software clocks have an exact scale.** Measuring it would cost each of 20,000 agents 4 ms at its
start. The price is that the lab doesn't exercise the measurement; `tests/time/node.h` does, with
a blurred 2.6 GHz witness whose count wraps.

**A software clock's rate changes 2 ms ahead.** If the change counted from the moment it was worked
out, readers would run on the old rate until it was stored, and then see a step. Making them wait for
the writer would let a dead writer block them. With the knee in the future, old and new agree until
then. A writer that is descheduled for over 1 ms between its last check and its last store can still
cause a step, of the change in rate times the delay.
