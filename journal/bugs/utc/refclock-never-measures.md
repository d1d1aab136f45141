# Some reference clocks stayed unsynchronized

Found by a tester of the fixes to UTC, a model: one kind seen, one by reading. A `refclock` whose offset repeats exactly, or that has
`poll 10`, never gave a measurement. Both work in 0.3.0.

**Cause.** A new measurement was known only by its numbers. And the readings among which one is placed were kept for 1,100 s, while a mean reaches back a poll and a half.

**Fix.** A measurement is also new if it is later than the last and chronyd has updated since. Readings are kept back to the last one, for up to four hours.

**A wrong first try** went by the age alone. chronyd reckons that on its own time, so after a step back an old measurement
would have been placed after the step.

**Cost.** Up to 8 MB of readings.

**Tests.** `Measurements.OneThatRepeatsTheLastExactlyCountsToo`, `AReferenceClockMayPollRarely` and `AStepBackMakesNoOldOneNew`.
