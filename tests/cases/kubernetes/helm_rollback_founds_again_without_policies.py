"""Right: `found=true` founds on install only (O32), so that stamps never go back (B1).
Trigger: as in helm_rollback_to_last_release_founds_again, but the API server has no admission
policies, as before Kubernetes 1.30. In the control there is no rollback. Either way, this chart's
own Job must still be admitted. See kube.py for what it needs."""

import os
import subprocess
import sys
from pathlib import Path

import kube
from kube import CHART, Kube, finish, get, sh

last = Path(os.environ["LAST_RELEASE"])
kube.CHART, kube.BIN = last / "source/packaging/helm/spanclock", last / "build/bin"
GROUP = "admissionregistration.k8s.io/v1"
k = Kube(
    dict.fromkeys([f"node{n}" for n in (1, 2, 3)], "east-1"),
    f"--runtime-config={GROUP}/validatingadmissionpolicies=false,"
    f"{GROUP}/validatingadmissionpolicybindings=false",
    "--disable-admission-plugins=ValidatingAdmissionPolicy",
)
assert "validatingadmissionpolicies" not in sh("kubectl api-resources").stdout
k.install({"east": 3})


def founders() -> set[str]:
    pods = get("pods", "-n", "spanclock", "-l", "job-name=clock-found")["items"]
    return {pod["metadata"]["uid"] for pod in pods}


k.wait(founders, 30, "the first Job makes no pod")
first = founders()
k.helm(f"upgrade clock {CHART} -f values.yaml --set found=true")
k.wait(lambda: not get("jobs", "-n", "spanclock")["items"], 30, "the first Job stays")
k.wait(lambda: False, 2)
if sys.argv[1:] != ["control"]:
    k.helm("rollback clock 1")
again = k.wait(lambda: founders() - first, 8)

sh("kubectl -n spanclock delete job clock-found")
first |= founders()
job = sh(f"helm template clock {CHART} -n spanclock --set found=true -s templates/found.yaml")
subprocess.run(["kubectl", "-n", "spanclock", "apply", "-f-"], input=job.stdout, text=True)
admitted = k.wait(lambda: founders() - first, 15)
finish(
    1 if again or not admitted else 0,
    f"the old `found` {'runs again' if again else 'does not run'}; this chart's Job is "
    f"{'admitted' if admitted else 'refused'}",
)
