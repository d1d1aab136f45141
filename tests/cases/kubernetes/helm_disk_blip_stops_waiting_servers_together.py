"""Right: an upgrade replaces one server at a time (O33), and one that is not ready stays if the
majority needs it (O51). Disks may fail to save for 45 s at no cost (C35).
Trigger: in the manual's two sites and a witness, one server is down, so an upgrade waits with one
pod of each place. The storage then refuses writes for 25 s. The control leaves that out. See
kube.py for what it needs."""
import json
import sys

from kube import CHART, Kube, finish, get

control = sys.argv[1:] == ["control"]
SITES = {"east": 3, "west": 3, "witness": 1}
WAITING = ["clock-east-2", "clock-west-2", "clock-witness-0"]
zones = [f"{site}-1" for site, count in SITES.items() for _ in range(count)]
k = Kube({f"node{n}": zone for n, zone in enumerate(zones)})
k.install(SITES)
k.healthy()
dead = k.nodes.pod("clock-west-0")
dead.stopping.set()
dead.thread.join()
dead.report("Running", False)


def terminating(name: str) -> bool:
    return "deletionTimestamp" in get("pod", "-n", "spanclock", name)["metadata"]


before = k.pods()
k.helm(f"upgrade clock {CHART} --reuse-values --set server.leapList=none")
k.wait(lambda: all(map(terminating, WAITING)), 30, "the upgrade doesn't begin")
k.wait(lambda: False, 5)

# A save writes this file first, and can't while a folder has its name.
disks = [pod.volumes["data"] for pod in k.nodes.pods.values() if "data" in pod.volumes]
drafts = [] if control else [disk / "state.new" for disk in disks]
for draft in drafts:
    draft.mkdir()
k.wait(lambda: False, 25)
for draft in drafts:
    draft.rmdir()
k.wait(lambda: False, 30)

after = k.pods()
replaced = [name for name in WAITING if after.get(name, [None])[0] != before[name][0]]
status = json.loads(k.admin("status", "--json", "--timeout=3").stdout)
span = k.now("node0")
finish(
    0 if status["steerer"] else 1,
    (
        f"replaced: {replaced}. 30 s after the fault, {status['answered']} of 7 answer, the steerer"
        f" is {status['steerer']}, and a node has {span and (span[1] - span[0]) / 2e6} ms; waits:"
        f" {[wait['why'] for wait in status['waits']]}"
    ),
)
