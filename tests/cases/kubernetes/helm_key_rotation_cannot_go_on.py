"""Right: the printed steps rotate the keys (S9, docs/kubernetes.md "Rotating keys"), and `use` can
tell whether a node lags.
Trigger: none but the manual. The control leaves out the `use` that comes too soon. See kube.py for
what it needs."""
import shlex
import subprocess
import sys
import time
from pathlib import Path

from kube import Kube, check_chart, finish

k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
steps = next((block for block in check_chart.blocks("sh") if "key rotate" in block), None)
if not steps:
    finish(1, "the manual has no steps that reach the cluster")


def rotate(step):
    """The stand-in kubelets don't serve `kubectl exec`, so a function does. There is no west."""
    pod = k.nodes.pod(k.first)
    script = f"""kubectl() {{
        if [ "$3" = exec ]; then shift 6; {shlex.join(pod.argv(pod.spec["containers"][0], []))} "$@"
        else command kubectl "$@"; fi
    }}
    step={step}
    {steps.replace("--from-file=west=prod/hosts/west/host.keys", "")}"""
    keys = Path("prod/cluster.keys").read_text()
    done = subprocess.run(["bash", "-c", script], text=True, capture_output=True)
    print(done.stderr)
    return done.returncode == 0, Path("prod/cluster.keys").read_text() != keys, done.stderr


for step in "add", "use", "retire":
    if rotate(step)[:2] != (True, True):
        finish(1, f"with every node ready, the step `{step}` fails")
    if step == "add" and sys.argv[1:] != ["control"]:
        passed, changed, said = rotate("use")  # no pod has been replaced yet
        if passed or changed or "would cut off" not in said:
            finish(1, "`use` doesn't say that nodes lag")
    time.sleep(1)
    k.wait(k.rolled_out, 120, "the rollout does not end")
    k.healthy()
finish(0, "the three steps pass, and the cluster is healthy after each")
