# A mended receiver stays wide for hours

Found by a tester of the fixes to PostgreSQL and UTC, a model. A receiver that gives the whole time was 2 s wrong. After it was mended and chronyd restarted, its reference stayed
1 s wide for the 30 s that were watched, and by the code for four hours. 0.3.0 is right.

**Cause.** [The rule for pulses](bug-pulse-source-hides-whole-seconds.md) takes every reference clock for a pulse, and drops all measurements that agree with chronyd.

**Open; no fix has been tried.** The rule stays, since the bug that it fixed was a wrong answer. By reading, a suspended reference should suffer alike.

**Test.** The case `mended_receiver_stays_wide_for_hours`, which is expected to fail.
