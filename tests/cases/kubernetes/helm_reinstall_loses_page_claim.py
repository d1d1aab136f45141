"""Right: after an install, each of readerNamespaces has a claim for the page (O34), also "when you
install again on the same Secrets".
Trigger: `helm uninstall` and `helm install`, while an application's pod runs. In the control none
does. See kube.py for what it needs."""
import sys

from kube import CHART, Kube, finish, get, run, sh

control = sys.argv[1:] == ["control"]
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
assert control or k.application("old", "node1")
k.helm("uninstall clock")
k.wait(lambda: not k.pods(), 30, "the pods don't end")
k.helm(f"install clock {CHART} -f values.yaml")
k.healthy()
if control:
    k.wait(lambda: False, 15)  # the binder's period
starts = k.application("new", "node2")
print(
    sh(
        "kubectl -n ledger get pvc; kubectl -n ledger get events --field-selector type=Warning"
    ).stdout
)
if not control:
    run("kubectl", "-n", "ledger", "delete", "pod", "old", "--wait=false")
    k.wait(lambda: False, 5)
claims = len(get("pvc", "-n", "ledger")["items"])
finish(
    0 if starts and claims else 1,
    (
        "the install succeeds and the cluster is healthy; a new application"
        f" {'starts' if starts else 'stays Pending'}, and once the old one has ended the namespace"
        f" has {claims} claim(s)"
    ),
)
