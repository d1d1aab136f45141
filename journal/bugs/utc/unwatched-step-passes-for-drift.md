# A step while the server was down passed for drift

Left by [an earlier fix](fast-pulses-hide-a-step.md), whose author, a model, noted it (K39). After an hour's stop, a step by one pulse of `rate 5` made the reference miss UTC by 0.2 s.

**Cause.** Between two replies, chronyd's time was allowed the oscillator's whole bound, however long the gap.

**Rule: what nobody watched may have been a step.** After a gap that could hide over 1 ms, pulses count only if chronyd's time is still within 1 ms of the samples, which know the rate far better.

**Cost.** If the oscillator wandered by over 1 ppm meanwhile, the reference spans both times, as after a step. The tester of this fix, a model, found that a receiver whose error saws within 0.5 ms stayed wide after any stop.
So the rule applies only if the last 16 samples bear each other out. A slower saw would still pay, and with fewer samples a step may still hide. With Gaussian jitter that tester saw 2 of 26 long stops end wide, which was not run again.
[Another rule](pulses-are-narrower-than-their-witness.md) has replaced this one.

**Test.** `Measurements.AStepByOneFastPulseDoesNotPassForDriftWhileTheServerIsDown`. A real case would take half an hour.
