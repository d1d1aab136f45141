"""Right: `helm upgrade` changes a value and reads go on (O33); each of readerNamespaces has a claim
for the page (O34). Or else it changes nothing.
Trigger: an upgrade changes agent.pageFolder. The control changes image.tag. refuse_ms is 8, so that
reads fail after 23 s and not 12 minutes. See kube.py for what it needs."""
import sys

from kube import CHART, Kube, finish, say

change = "image.tag=next" if sys.argv[1:] == ["control"] else "agent.pageFolder=/dev/shm/spanclock"
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3}, init="--refuse-ms 8")
k.healthy()


def reads(pod):
    return k.admin("now", pod=pod).returncode == 0


assert k.application("old", "node1") and reads("old")
upgrade = k.helm(f"upgrade clock {CHART} --reuse-values --set {change}", must=False)
say(f"helm upgrade exits {upgrade.returncode}", upgrade.stdout.strip().splitlines()[0][:250])
k.wait(lambda: not reads("old"), 65)
assert k.application("new", "node1")
k.wait(k.rolled_out, 20)
old, new, check = reads("old"), reads("new"), k.admin("status", "--check").returncode
finish(
    0 if old and new else 1,
    (
        f"helm upgrade exits {upgrade.returncode}; the running application"
        f" {'reads' if old else 'is refused'}, a new one {'reads' if new else 'is refused'}, and"
        f" status --check exits {check}"
    ),
)
