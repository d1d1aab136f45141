"""Right: "with one server down, an upgrade, a rollback or a restart waits" (docs/kubernetes.md,
O33), and no read is refused (O25).
Trigger: three unmasked sites of one server each. The node of clock-east-0 is drained, as the
disruption budget allows, when `helm upgrade` is run. The control drains no node, and only needs the
upgrade to end well. See kube.py for what it needs."""

import subprocess
import sys

from kube import CHART, Kube, finish, get, say, sh

away, SITES = "clock-east-0", ["east", "west", "north"]
k = Kube({f"node{n}": f"{site}-1" for n, site in enumerate(SITES, 1)})
k.install(dict.fromkeys(SITES, 1), init=" ".join(f"--unmasked-site {site}" for site in SITES))
k.healthy()
if sys.argv[1:] == ["control"]:
    k.helm(f"upgrade clock {CHART} --reuse-values --set image.tag=next")
    k.wait(lambda: False, 5)
    k.healthy()
    finish(0, "the upgrade ended with a healthy cluster")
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
k.wait(lambda: False, 5)
before = k.pods()
say(f"{node} is drained, and {away} waits for it")
k.helm(f"upgrade clock {CHART} --reuse-values --set image.tag=next")
k.wait(lambda: False, 50)
after = k.pods()
taken = [
    name
    for name, (uid, ready) in before.items()
    if "agent" not in name and ready and after.get(name, [0])[0] != uid
]
print(sh("kubectl -n spanclock get pods; grep -h 'nothing to wait' pod*/log").stdout)
print("\n".join(k.admin("status", pod="clock-west-0").stdout.splitlines()[:12]))
finish(1 if taken else 0, f"with {away} away, the upgrade also took down {taken}")
