"""Right: `found=true` founds on install only (O32), so that stamps never go back (B1).
Trigger: `helm rollback clock 1`, after a power cut that also lost the servers' volumes.
The control rolls back to revision 2. See kube.py for what it needs."""
import sys

from kube import CHART, Kube, finish, get, run, say

revision = 2 if sys.argv[1:] == ["control"] else 1
NODES = [f"node{n}" for n in (1, 2, 3)]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
k = Kube(dict.fromkeys(NODES, "east-1"))
k.install({"east": 3})
k.healthy()
k.wait(
    lambda: get("job", "-n", "spanclock", "clock-found")["status"].get("succeeded"),
    20,
    "the founding job doesn't end",
)


def power_cut(meanwhile=lambda: None):
    """Every pod ends at once, and the nodes' memory is lost."""
    ending = [p for p in k.nodes.pods.values() if "found" not in p.name]
    for pod in ending:
        pod.stopping.set()
    for pod in ending:
        pod.thread.join()
    for node in NODES:
        (k.nodes.folder / node / "run/spanclock/page").unlink(missing_ok=True)
    meanwhile()
    run("kubectl", "-n", "spanclock", "delete", "pod", "--wait=false", *(p.name for p in ending))
    k.wait(
        lambda: sum(p not in ending and "found" not in p.name for p in k.nodes.pods.values()) == 6,
        30,
        "the pods don't come back",
    )


def lose_volumes():
    for file in k.nodes.folder.glob("disk-of-*/*"):
        file.unlink()


# A first power cut, and the runbook's way on.
power_cut()
k.wait(
    lambda: k.admin("recover", *AT_ONCE, "--timeout=10").returncode == 0,
    40,
    "no second era",
)
k.wait(lambda: all(map(k.now, NODES)), 20, "the nodes don't read")
before = k.now("node1")


def upgrades_and_loss():
    for tag in ("second", "third"):
        k.helm(f"upgrade clock {CHART} --reuse-values --set image.tag={tag}")
    lose_volumes()


power_cut(upgrades_and_loss)
k.wait(lambda: False, 4)
say("on empty volumes:", k.admin("status").stdout.strip().replace("\n", "\n         ")[:700])
assert not any(map(k.now, NODES))
k.helm(f"rollback clock {revision}")
# A pod that is not ready holds up a rollout, so replace them all.
power_cut()
k.wait(lambda: k.now("node1"), 25)
after, jobs = k.now("node1"), get("jobs", "-n", "spanclock")["items"]
back = (before[0] - after[1]) / 1e9 if after else 0
finish(
    1 if jobs or back > 0 else 0,
    f"the rollback to revision {revision} ran {len(jobs)} founding job(s); "
    + (
        f"a read lies {back:.0f} s below an earlier one"
        if back > 0
        else "no read lies below an earlier one"
    ),
)
