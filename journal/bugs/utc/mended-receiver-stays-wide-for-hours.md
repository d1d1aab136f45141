# A mended receiver stays wide for hours

Found by a tester of the fixes to PostgreSQL and UTC, a model. A receiver that gives the whole time was 2 s wrong. After it was mended and chronyd restarted, its reference stayed
1 s wide for the 30 s that were watched, and by the code for four hours. 0.3.0 is right.

**Cause.** [The rule for pulses](pulse-source-hides-whole-seconds.md) takes every reference clock for a pulse, and drops all measurements that agree with chronyd.

**Fix.** chronyd takes no pulse until it is synchronized. So its first update, which it reports with an interval of 0, is by a source that gives the whole time. Samples that are
over 0.4 s from it are dropped, and earlier moves of the clock are forgotten. chronyd also starts over when it notices a jump of over 10 s, as after a suspend: with the wall clock and the
receiver both moved back by 15 s, the reference was `good` within 5 s, where it had stayed 7.5 s wide.

That [doesn't hold with `local`](local-pulses-hide-a-noticed-step.md), which the first version let pass.

**Left.** [A shorter pause](fast-pulses-hide-a-step.md) can't be told from a step among pulses. Nor is a restart of chronyd seen while the server is down.

**Tests.** The case `mended_receiver_stays_wide_for_hours`, and `Measurements.AReferenceClockThatIsMendedIsBelieved`.
