"""Right: "with one server down, an upgrade, a rollback or a restart waits" (docs/kubernetes.md).
Trigger: the chart of 0.6.0 was upgraded to this one. While the node of clock-east-0 is drained,
`helm rollback` goes back to the first revision. The control restarts the pods instead. All pods
have this release's image. See kube.py for what it needs."""

import os
import subprocess
import sys

import kube
from kube import CHART, Kube, finish, say, sh

kube.CHART = os.environ["LAST_RELEASE"] + "/source/packaging/helm/spanclock"
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
k.helm(f"upgrade clock {CHART} -f values.yaml")
k.wait(lambda: False, 2)
k.healthy()
say("upgraded")

node = k.nodes.pod("clock-east-0").spec["nodeName"]
drain = subprocess.Popen(
    ["kubectl", "drain", node, "--ignore-daemonsets", "--delete-emptydir-data"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
k.wait(lambda: drain.poll() == 0, 60, "the node isn't drained")


def steers() -> bool:
    return '"steerer":"' in k.admin("status", "--json", "--timeout=2", pod="clock-east-1").stdout


k.wait(steers, 10, "nobody steers with two of three servers")
uid = k.pods()["clock-east-2"][0]
if sys.argv[1:] == ["control"]:
    sh("kubectl -n spanclock rollout restart statefulset")
else:
    k.helm("rollback clock 1")
taken = k.wait(lambda: k.pods().get("clock-east-2", [0])[0] != uid, 45)
k.wait(lambda: False, 10 if taken else 0)
print(sh("kubectl -n spanclock get pods").stdout)
finish(
    1 if taken else 0,
    f"with clock-east-0 away, clock-east-2 {'was stopped too' if taken else 'waits'}; "
    f"{'a server' if steers() else 'nobody'} steers",
)
