# Fast pulses hide a step of the wall clock

Found by a tester of the fixes to PostgreSQL and UTC, a model. With `refclock ... rate 5`, a step of 0.2 s made UTC wrong by 199 ms for 8 s, with every reference `good`.
0.3.0 refuses instead. The control, a step of 0.22 s, was wrong too in one later run on a busy machine.

**Cause.** chronyd numbers a pulse to the nearest 1/rate s. [The rule for pulses](bug-pulse-source-hides-whole-seconds.md) doubts one only beyond 400 ms, so the
misnumbered measurement displaces the sound ones.

**Open; no fix has been tried.** See also [what that rule costs](bug-mended-receiver-stays-wide-for-hours.md).

**Test.** The case `fast_pulses_hide_a_step`, which is expected to fail.
