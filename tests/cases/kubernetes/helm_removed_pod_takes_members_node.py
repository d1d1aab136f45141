"""Right: the manual's remedy for a pod that stays `Terminating` causes no lasting outage: once
faults end, reads are within 5 ms again (C7, O33, docs/kubernetes.md "One server at a time").
Trigger: of the three nodes of a default install one is deleted, so its server's pod is Pending. An
upgrade waits, and the operator does as the table says: `member remove`. The removed server's pod
then gets the node that a member frees. The control leaves out the upgrade. See kube.py for what it
needs."""

import json
import sys

from kube import CHART, Kube, finish, get, run

control = sys.argv[1:] == ["control"]
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
node = k.nodes.pod("clock-east-0").spec["nodeName"]
left = [name for name in ("node1", "node2", "node3") if name != node]
run("kubectl", "delete", "node", node)
for pod in [pod for pod in k.nodes.pods.values() if pod.spec["nodeName"] == node]:
    pod.stopping.set()
    run("kubectl", "-n", "spanclock", "delete", "pod", pod.name, "--wait=false")
k.wait(lambda: all(p.spec["nodeName"] != node for p in k.nodes.pods.values()), 20, "pods stay")


def status() -> dict:
    return json.loads(k.admin("status", "--json", "--timeout=2", pod="clock-east-1").stdout)


def serving() -> int:
    return sum(site["serving"] for site in status().get("sites", []))


def terminating() -> bool:
    return "deletionTimestamp" in get("pod", "-n", "spanclock", "clock-east-2")["metadata"]


k.wait(lambda: serving() == 2 and status()["steerer"], 10, "two servers give no time")
first = k.pods()["clock-east-2"][0]
if not control:
    k.helm(f"upgrade clock {CHART} --reuse-values --set image.tag=next")
    k.wait(terminating, 20, "the upgrade doesn't begin")
if k.admin("member", "remove", "clock-east-0", pod="clock-east-1").returncode:
    finish(2, "could not set the scene: the removal is refused")
replaced = k.wait(lambda: k.pods().get("clock-east-2", [first])[0] != first, 12)


def too_wide() -> bool:
    return all(not span or span[1] - span[0] > 10_000_000 for span in map(k.now, left))


wide = k.wait(too_wide, 20)
print(run("kubectl", "-n", "spanclock", "get", "pods", "-o", "wide"))
print(k.admin("status", pod="clock-east-1").stdout)
finish(
    1 if wide else 0,
    f"clock-east-2 {'was replaced' if replaced else 'runs on'}; {serving()} of 2 servers have "
    f"time, and the nodes are {'past' if wide else 'within'} 5 ms",
)
