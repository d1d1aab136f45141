# A rollback to a revision of 0.3.0 founded the cluster again

Left by [an earlier fix](helm-rollback-founds-again.md), whose author, a model, pointed it out.

**Cause.** A rollback replays the stored revision, with its own hooks and its own image. Nothing of this release runs.

**Fix.** Only something that outlives the rollback can stop it. The upgrade from such a chart leaves an admission policy, as a hook,
that refuses the pod of that revision's Job. The rollback itself succeeds.

**Rejected.** A placeholder under the Job's name would make the rollback fail half way, and that revision is the one to which a failed
upgrade goes back. Deleting the revision from Helm's history would destroy the operator's record.

**Cost.** That one upgrade needs the right to make admission policies, and they stay after an uninstall.

**Before Kubernetes 1.30** there are no such policies. The upgrade leaves a webhook there, whose Service doesn't exist, so that the pod is refused. It is
not used everywhere, since some platforms report a webhook that can't be called. A quota can't single out that pod. It was tried only on 1.34, with the policies turned off.

**Tests.** Two cases, which went with this fix in 0.5.0. That chart refuses to upgrade one from before 0.4.0: see [one release beside this one](../../one-release-beside-this-one.md).
