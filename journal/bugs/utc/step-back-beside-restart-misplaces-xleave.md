# A step back beside a restart misplaced an interleaved measurement

A tester of the fixes to UTC, a model, noted from the code that [an earlier bug](step-back-misplaces-other-source.md) should also work with `xleave`. A step alone
did no harm. With a restart of the server in the same poll, reads missed UTC by the step's 3 s. 0.3.0 refused.

**Cause.** A measurement that was seen to follow another counted as taken while the server watched. An interleaved one is a poll old when it shows, and the
step had made its age too small. The readings that would have shown the step went with the old process.

**Fix.** One more measurement is passed over [if it may be a poll old](step-back-before-first-start-misplaces-xleave.md).

**A wrong first try** [waited for as long as the step was](source-mended-while-server-is-down.md).

**Tests.** The case `step_back_beside_restart_misplaces_xleave`, and `Measurements.NorOneFromBeforeARestart`.
