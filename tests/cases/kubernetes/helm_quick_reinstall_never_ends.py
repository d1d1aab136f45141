"""Right: `helm uninstall` needs no help to stop the servers, and the chart can be installed again
on the same Secrets (docs/kubernetes.md, O32).
Trigger: `helm install` follows `helm uninstall` at once, and the first server whose turn comes is
not the first of its site. The control waits for the old pods to go. See kube.py for what it needs.
"""

import sys

from kube import CHART, Kube, finish, sh

control = sys.argv[1:] == ["control"]
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
old = {uid for name, (uid, _) in k.pods().items() if name.startswith("clock-east")}


def left() -> list[str]:
    return sorted(name for name, (uid, _) in k.pods().items() if uid in old)


def second_of_turns() -> int:
    span = k.now("node1")
    return span[1] // 10**9 % 9 if span else -1


k.wait(lambda: second_of_turns() in (0, 1), 20, "no time")  # the turn of clock-east-0 is passing
k.helm("uninstall clock")
if control:
    k.wait(lambda: not left(), 30, "the old pods stay")
k.helm(f"install clock {CHART} -f values.yaml")
k.wait(lambda: len(left()) < 3, 20, "no old pod stops")
# Once a server is back, the next one has its turn within 9 s.
went_on = k.wait(lambda: len(left()) < 2, 25)
print(sh("kubectl -n spanclock get pods; kubectl -n spanclock get events | grep -i failed").stdout)
print(sh("grep -h 'Waiting for' pod*/log").stdout)
made = sorted(name for name in k.pods() if name.startswith("clock-east") and name not in left())
finish(0 if went_on else 1, f"old pods still Terminating: {left()}; new servers' pods: {made}")
