# Fast pulses hide a step of the wall clock

Found by a tester of the fixes to PostgreSQL and UTC, a model. With `refclock ... rate 5`, a step of 0.2 s made UTC wrong by 199 ms for 8 s, with every reference `good`.
0.3.0 refuses instead. The control, a step of 0.22 s, was wrong too in one later run on a busy machine.

**Cause.** chronyd numbers a pulse to the nearest 1/rate s. [The rule for pulses](pulse-source-hides-whole-seconds.md) doubts one only beyond 400 ms, so the
misnumbered measurement displaces the sound ones.

The control was no control: a step of 0.22 s is misnumbered by 0.2 s just the same. It passed only when chronyd happened to drop the pulses first. It is kept as
written, and must now be right for the same reason as the case.

**Fix.** The reference sums the moves of chronyd's time that chronyd doesn't account for, by its last offset or its frequency. While that sum is over 1 ms, and
chronyd's time is over 1 ms from the samples, no measurement of a reference clock that is near that time counts. That covers up to 500 pulses a second.

| not taken | why |
| --- | --- |
| lower the 400 ms for every move | By reading: after one outlier, or with a noisy receiver, the samples are the wrong ones, and would hold off all that follow. |
| count all moves between updates | After its source jumps, chronyd tilts its frequency, which passed for a step. |
| let the other references settle it | It does nothing for one or two references, and makes each rest on the others. |

**Cost.** A pause of under 10 s that the wall clock makes up for looks just like such a step. So a reference with any `refclock` then spans both times
until chronyd restarts, or for four hours. That was so only above 0.4 s.

**Left.** While a server is down, a step hides in what the oscillator could have drifted: 0.2 s after half an hour. Above 0.4 s the older rule still holds. [That was mended later](unwatched-step-passes-for-drift.md).

**Tests.** The case `fast_pulses_hide_a_step`, and `Measurements.NorDoFasterPulsesNumberThemselves`. With a real chronyd, a receiver that jumped by 0.05 to 2 s
was believed again about as soon as before.
