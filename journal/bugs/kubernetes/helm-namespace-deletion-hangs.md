# Deleting the chart's namespace took a week

Found by a tester of the packages and the chart, a model. One server stopped, and the other two waited for it. Under 0.3.0 pods don't wait.

**Cause.** The wait ends when the Service's name is gone. From Kubernetes 1.33 on, a namespace's pods are deleted before all else in it, and no new one can be made.

**Fix.** A second headless Service names only the servers that are ready and not being deleted. Once a ready server has found that name denied, and it stays so for 30 s, the wait ends.
The server need not stay ready, or the last ones would wait for their seats' sake. An outage of DNS doesn't count.

| rejected | why |
| --- | --- |
| ask the API for the namespace's phase | It needs a token in each server's pod, a role, and a TLS client in the image. |
| a Service of the agents | It would have an endpoint for every node. |
| a shorter grace | [An upgrade would take a second server down](helm-upgrade-takes-second-server.md) whenever the first stayed away that long. |

**Cost.** Pods stop together, as under 0.3.0, where all ready ones are deleted and none is back within 30 s: after `kubectl delete pod --all`, or in a rollout where each site has one server.
A rollback to the chart of 0.3.0 deletes that Service, so its waits last 30 s at most. No real cluster DNS has been tried.

**Later.** Both of those costs [were bugs](helm-rollout-taken-for-deletion.md), and the Service of the agents was made after all.

**Test.** The case `helm_namespace_deletion_hangs`.
