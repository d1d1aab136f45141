"""Right: `found=true` founds on install only (O32), so that stamps never go back (B1). A rollback
to the last release works (docs/upgrades.md).
Trigger: the chart of 0.3.0 installs with found=true, and this one upgrades it. Then `helm rollback
clock 1`, which replays that revision's Job. All pods have one image, of 0.3.0. The control has
this release's chart and image. See kube.py for what it needs."""
import os
import sys
from pathlib import Path

import kube
from kube import CHART, Kube, finish, get

if sys.argv[1:] != ["control"]:
    last = Path(os.environ["LAST_RELEASE"])
    kube.CHART, kube.BIN = last / "source/packaging/helm/spanclock", last / "build/bin"
k = Kube(dict.fromkeys([f"node{n}" for n in (1, 2, 3)], "east-1"))
k.install({"east": 3})


def founders():
    """The pods that have been told to run `found`, whatever came of it."""
    return {
        pod["metadata"]["uid"]
        for pod in get("pods", "-n", "spanclock")["items"]
        if pod["spec"]["containers"][0]["command"][:2] == ["spanclock", "found"]
    }


k.wait(k.rolled_out, 90, "the pods don't start")
first = founders()
k.helm(f"upgrade clock {CHART} -f values.yaml --set found=true")
k.wait(lambda: not get("jobs", "-n", "spanclock")["items"], 30, "the first Job stays")
k.wait(lambda: False, 3)
rollback = k.helm("rollback clock 1", must=False)
again = k.wait(lambda: founders() - first, 15)
finish(
    1 if again or rollback.returncode else 0,
    f"the rollback exits {rollback.returncode}, and {'runs' if again else 'runs no'} `found`",
)
