# A quick reinstall left the old servers waiting for ever

**Found by** a tester of the chart, a model. With `helm install` right after `helm uninstall`, one old server stopped and was never
made again, and the others stayed `Terminating`. No release had this.

**Cause.** A pod's hook learns of an uninstall only from DNS, and the new Service brought the names back. The old servers then
waited for the missing one, whose pod the new StatefulSet doesn't make while an old pod of a lower number exists.

**Fix.** An install that finds servers whose StatefulSet is gone first runs a Job, which ends when none of them listens any
more. The Service comes after that.

**Not taken.** An install's id in the Service's selector would change with each rendering by other tools, and the first new pod
would lead the old ones back to the cluster. A first fix refused the install while a server's pod was being deleted. That broke
scripts that work with 0.3.0, and would miss pods that the garbage collector had yet to reach.

**Cost.** Such an install waits for 10 s or more: about 30 s, for six servers on a busy machine. A tool that only renders the chart can't see the old pods, nor can a
rollback after `uninstall --keep-history`. The manual says to wait for them there.

**Tests.** The case `helm_quick_reinstall_never_ends`. The stand-in kubelets now go on working during an install, as real ones do.

**Later.** The Job's pod had no labels for a network policy and no resources for a quota, and its name was too long for a release's of 46 letters. Both Jobs have them now, and the case `helm_quota_refuses_jobs` shows it.
