"""Right: deleting the chart's namespace ends the release, as it did with the chart of 0.3.0, and as
`helm uninstall` does (docs/kubernetes.md "One server at a time", O32).
Trigger: `kubectl delete namespace spanclock` on a healthy cluster. Kubernetes 1.33 and later delete
a namespace's pods before anything else in it, so the Service stays. The control runs
`helm uninstall` first. See kube.py for what it needs."""

import sys

from kube import Kube, finish, get, sh

k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
if sys.argv[1:] == ["control"]:
    k.helm("uninstall clock")
if sh("kubectl delete namespace spanclock --wait=false").returncode:
    finish(2, "could not set the scene: the deletion is refused")
gone = k.wait(lambda: not k.pods(), 50)
print(sh("kubectl -n spanclock get pods,services; grep -h 'Waiting for' pod*/log").stdout)
left = {
    pod["metadata"]["name"]: pod["metadata"].get("deletionGracePeriodSeconds")
    for pod in get("pods", "-n", "spanclock")["items"]
}
finish(0 if gone else 1, f"pods left of the namespace, with their seconds of grace: {left}")
