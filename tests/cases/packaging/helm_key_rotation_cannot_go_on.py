"""Right: the printed steps rotate the keys (S9, docs/kubernetes.md "rotate keys"), and `use` can
tell whether a node lags.
Trigger: none but the manual. The control first writes the pods' addresses into prod/admin.toml. See
kube.py for what it needs."""
import sys
import time
from pathlib import Path

from kube import Kube, finish, run, sh

k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
run("spanclock", "key", "rotate", "add", "--dir", "prod")
k.secrets()
run("kubectl", "-n", "spanclock", "rollout", "restart", "statefulset,daemonset")
time.sleep(1)
k.healthy()
if sys.argv[1:] == ["control"]:
    Path("prod/admin.toml").write_text(
        f'seeds = ["{k.nodes.pod(k.first).ip}"]\nkeys = "admin.keys"\n'
    )
outside, inside = sh("spanclock key rotate use --dir prod --timeout 8"), k.admin(
    "key", "rotate", "use", "--dir", "/etc/spanclock"
)
print(outside.stdout, inside.stdout)
finish(
    0 if outside.returncode == 0 else 1,
    (
        f"with every node ready, `key rotate use` exits {outside.returncode} where `init` ran, and"
        f" {inside.returncode} in a server's pod"
    ),
)
