# A rollback to a revision of 0.3.0 founded the cluster again

Left by [an earlier fix](bug-helm-rollback-founds-again.md), whose author, a model, pointed it out.

**Cause.** A rollback replays the stored revision, with its own hooks and its own image. Nothing of this release runs.

**Fix.** Only something that outlives the rollback can stop it. The upgrade from such a chart leaves an admission policy, as a hook,
that refuses the pod of that revision's Job. The rollback itself succeeds.

**Rejected.** A placeholder under the Job's name would make the rollback fail half way, and that revision is the one to which a failed
upgrade goes back. Deleting the revision from Helm's history would destroy the operator's record.

**Cost.** That one upgrade needs the right to make admission policies, and they stay after an uninstall. Kubernetes before 1.30
has none, so the rollback still founds there.

**Test.** The case `helm_rollback_to_last_release_founds_again`.
