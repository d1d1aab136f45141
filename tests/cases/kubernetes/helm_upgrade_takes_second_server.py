"""Right: `helm upgrade` replaces one server of a site at a time, gated on /readyz (O33), and no
read is refused (O25).
Trigger: the node of clock-east-0 is drained, as the disruption budget allows, when `helm upgrade`
is run. The control drains that of clock-east-2. refuse_ms is 10, so that reads fail after 30 s and
not after 12 minutes. See kube.py for what it needs."""
import subprocess
import sys

from kube import CHART, Kube, finish, get, say, sh

away = "clock-east-2" if sys.argv[1:] == ["control"] else "clock-east-0"
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3}, init="--refuse-ms 10")
k.healthy()
k.wait(
    lambda: get("pdb", "-n", "spanclock", "clock")["status"]["disruptionsAllowed"] == 1,
    30,
    "no disruption is allowed",
)
node = k.nodes.pod(away).spec["nodeName"]
drain = subprocess.Popen(
    ["kubectl", "drain", node, "--ignore-daemonsets", "--delete-emptydir-data"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
k.wait(lambda: drain.poll() == 0, 30, "the node isn't drained")


def steers():
    return '"steerer":"' in k.admin("status", "--json", "--timeout=2", pod="clock-east-1").stdout


k.wait(steers, 10, "nobody steers with two of three servers")
before = k.pods()
say(f"{node} is drained, {away} waits for it, and the other two steer")

k.helm(f"upgrade clock {CHART} --reuse-values --set image.tag=next")
k.wait(lambda: not any(k.now(f"node{n}") for n in (1, 2, 3)), 45)
after = k.pods()
taken = [
    name
    for name in before
    if name.startswith("clock-east")
    and before[name][1]
    and after.get(name, [0])[0] != before[name][0]
]
refusing = sum(not k.now(f"node{n}") for n in (1, 2, 3))
print(sh("kubectl -n spanclock get pods").stdout)
print("\n".join(k.admin("status", pod="clock-east-1").stdout.splitlines()[:12]))
finish(
    1 if taken or refusing else 0,
    (
        f"with {away} not ready, the upgrade also took down {taken or 'no other server'}; "
        f"{'a server' if steers() else 'nobody'} steers, and {refusing} of 3 nodes refuse reads"
    ),
)
