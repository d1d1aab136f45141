# A pulse per second hid a step of a whole second

Found by a tester of UTC, a model. With a PPS `refclock`, a step of the wall clock by a second made UTC wrong by that second, with each reference `good`. 0.3.0 refused.

**Cause.** A pulse measures only the fraction of a second. So it bore out chronyd's wrong time, and the right samples gave way as if the source had jumped.

**Fix.** chronyd doesn't say which reference clocks are pulses. So the measurement of any is dropped if it is within half a second of a time that has left the samples by 0.4 s or more.
The reference then spans both times until chronyd is right again. A clock that jumps by itself shows as far from chronyd's time, and is still believed.

**Cost.** If the samples were the wrong ones, as after a leap second that the server never heard of, the reference stays a second wide for four hours.

**Left.** A step before the server's first measurement [can't be seen in pulses](pulses-hide-a-step-before-first-start.md). Nor can one that nothing has corrected in four hours. Such a source breaks its bound.

**Tests.** The case `pulse_source_hides_whole_seconds`, and `Measurements.APulseDoesNotNumberTheSeconds`.
