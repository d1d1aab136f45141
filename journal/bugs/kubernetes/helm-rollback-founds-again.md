# helm rollback founded the cluster again

**Found by** a tester of the packages, the chart and the alert rules, a model. After a power cut that also lost the volumes,
`helm rollback clock 1` founded a second time. Reads lay 1,071 s below earlier ones.

**Cause.** The chart asked `.Release.IsInstall`, but a rollback renders nothing: it replays the first revision's manifest,
with its Job and its founding record.

**Fix.** The operator's word is a ConfigMap that only an install's hook makes, and that the hooks of an upgrade and a
rollback delete. Without it, neither the Job nor the step that places the record does anything.

**What failed.** Making the Job a hook deadlocks `helm install --wait`. Letting the word expire would leave an hour in which
a rollback still founds.

**Cost.** A revision that the chart of 0.3.0 stored is replayed as it was, which took [another fix](helm-rollback-to-last-release-founds-again.md).

**Tests.** The case `helm_rollback_founds_again`.
