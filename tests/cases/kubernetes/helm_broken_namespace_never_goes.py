"""Right: "The waits also end once no server has been both ready and undeleted for 30 s [...]. So
deleting the namespace ends them" (docs/kubernetes.md, O32).
Trigger: the namespace is deleted while the cluster has no majority: two of its three nodes have
been drained by force, so those pods are `Pending`. In the control only one has. See kube.py for
what it needs."""

import sys

from kube import Kube, finish, get, run, sh

AWAY = ["clock-east-1"] if sys.argv[1:] == ["control"] else ["clock-east-1", "clock-east-2"]
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
for name in AWAY:
    pod = k.nodes.pod(name)
    run("kubectl", "cordon", pod.spec["nodeName"])
    pod.stopping.set()
    pod.thread.join()
    run("kubectl", "-n", "spanclock", "delete", "pod", name, "--wait=false")
k.wait(lambda: False, 5)
if sh("kubectl delete namespace spanclock --wait=false").returncode:
    finish(2, "could not set the scene: the deletion is refused")
gone = k.wait(lambda: not k.pods(), 60)
print(sh("kubectl -n spanclock get pods; grep -h 'Waiting for' pod*/log").stdout)
left = {
    pod["metadata"]["name"]: pod["metadata"].get("deletionGracePeriodSeconds")
    for pod in get("pods", "-n", "spanclock")["items"]
}
finish(0 if gone else 1, f"pods left of the namespace, with their seconds of grace: {left}")
