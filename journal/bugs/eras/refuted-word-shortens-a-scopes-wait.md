# A refuted word shortens a scope's wait for an era

Suspected by the reviewer of the design, a model. It was shown in a unit test only.

While `--no-host-survived` is pending, a scope's frames leave its count running. If a host refuted the word just as frames stopped, the wait for an era included the time of those frames.

A count that spans frames now begins again before it is used as a wait. That costs only the time that was wrongly counted.

Test: `ScopeFrames.TheWaitForAnEraIncludesNoTimeInWhichFramesWereMade`.
