# A step back beside a restart misplaced an interleaved measurement

A tester of the fixes to UTC, a model, noted from the code that [an earlier bug](bug-step-back-misplaces-other-source.md) should also work with `xleave`. A step alone
did no harm. With a restart of the server in the same poll, reads missed UTC by the step's 3 s. 0.3.0 refused.

**Cause.** A measurement that was seen to follow another counted as taken while the server watched. An interleaved one is a poll old when it shows, and the
step had made its age too small. The readings that would have shown the step went with the old process.

**Fix.** The first reading after a gap notes how far others had moved chronyd's time back, which the server keeps across a restart. A measurement counts only if it is later than that reading by as much.

**Cost.** After such a step and a restart, no measurement counts for as long as the step was, up to 18 minutes.

**Left.** A server's first start since the boot has no history. Passing over one more measurement there would delay every reference by a poll.

**Tests.** The case `step_back_beside_restart_misplaces_xleave`, and `Measurements.NorOneFromBeforeARestart`.
