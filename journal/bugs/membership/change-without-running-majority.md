# A change began on a majority that had just died

Found by a tester of the quorum, a model. With `takeover_ms` 2000, a stopped server was added 0.5 s after one of three
had died. Frames stopped.

**Cause.** "Heard lately" stood in for "can commit".

**Fix.** A change begins only once its new majority has saved an entry that was written after the request arrived. The
feature level had the same fault, and now rises only once every member has answered a later heartbeat. Waiting only
for a later heartbeat was tried, and missed failing disks.

**Cost.** One more round of fsync for each change.

**Tests.** The case `change_without_running_majority`, and `Change.CountsNoServerThatHasOnlyJustDied`,
`FeatureLevel.DoesNotRisePast*`.
