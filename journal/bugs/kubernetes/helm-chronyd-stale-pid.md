# The chart's chronyd never restarted after a kill

**Found by** a tester of the programs that Spanclock runs beside, a model. Five restarts of five failed, each saying that
another chronyd was running.

**Cause.** Its pid file is in a volume that outlives the container, and the next container's chronyd has the same process id.

**Fix.** The container removes the file first.

**Tests.** The case `helm_chronyd_stale_pid`.
