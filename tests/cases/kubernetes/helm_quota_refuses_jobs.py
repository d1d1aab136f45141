"""Right: the chart installs, and installs again, where its servers may run (O32).
Trigger: the namespace has a quota, so that each pod must ask for resources, and the release's name
has 46 letters. A server of an uninstalled release is left, so the install makes both Jobs. In the
control there is no quota, and the name is short. See kube.py for what it needs."""

import json
import subprocess
import sys

from kube import CHART, Kube, check_chart, finish, sh

control = sys.argv[1:] == ["control"]
name = "clock" if control else "c" * 46
labels = {"app.kubernetes.io/name": "spanclock", "app.kubernetes.io/instance": name}
Kube({})
sh("kubectl create namespace spanclock")
owner = {"apiVersion": "apps/v1", "kind": "Unwatched", "name": "gone", "uid": "1"}
check_chart.create(
    "Pod",
    {
        "name": "old",
        "namespace": "spanclock",
        "labels": labels | {"app.kubernetes.io/component": "server"},
        "ownerReferences": [owner],
    },
    spec={"containers": [{"name": "server", "image": "none"}]},
)
address = json.dumps({"status": {"podIP": "10.73.0.9"}})
sh(f"kubectl -n spanclock patch pod old --subresource=status --patch '{address}'")
if not control:
    sh("kubectl -n spanclock create quota all --hard=requests.cpu=9,requests.memory=9Gi")
    sh("kubectl -n spanclock wait quota/all --for=jsonpath={.status.used}")


def kubectl(*words: str, text: str) -> "subprocess.CompletedProcess[str]":
    argv = ["kubectl", "-n", "spanclock", "create", "-f-", *words]
    return subprocess.run(argv, input=text, text=True, capture_output=True)


rendered = sh(f"helm template {name} {CHART} -n spanclock --dry-run=server --set found=true").stdout
listed = kubectl("--dry-run=client", "-o", "jsonpath={@}{'\\n'}", text=rendered).stdout
jobs = [
    job
    for job in map(json.loads, listed.splitlines())
    if job["kind"] == "Job" and job["spec"].get("completions") != 0
]
assert len(jobs) == 2, rendered
faults = []
for job in jobs:
    template = job["spec"]["template"]
    pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "p"}, "spec": template["spec"]}
    faults += [kubectl("--dry-run=server", text=json.dumps(one)).stderr for one in (job, pod)]
    if not control and not labels.items() <= template.get("metadata", {}).get("labels", {}).items():
        faults.append("a pod lacks the release's labels")
refused = [fault.strip() for fault in faults if fault]
finish(1 if refused else 0, "\n".join(refused) or "both Jobs and their pods are admitted")
