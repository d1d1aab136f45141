# Deleting the chart's namespace takes a week

Found by a tester of the packages and the chart, a model. One server stopped, and the other two waited for it. Under 0.3.0 pods don't wait.

**Cause.** The wait ends when the Service's name is gone. From Kubernetes 1.33 on, a namespace's pods are deleted before all else in it, and no new one can be made.

**Open.** A pod has no access to the API. To it this looks like a server whose node is down, which is what the wait is for. None of these was built:

| option | why not |
| --- | --- |
| ask the API for the namespace's phase | It needs a token in each server's pod, a role, and a TLS client in the image. |
| give up once a Service of the agents is empty | The manual has some users run the package's agents instead. Their waits would all end. |
| give up once all running servers have long been terminating | `kubectl delete pod --all` with a slow image would then stop the whole cluster. |
| undo the wait | [An upgrade would take a second server down](bug-helm-upgrade-takes-second-server.md) again. |

**Test.** The case `helm_namespace_deletion_hangs`, which is expected to fail.
