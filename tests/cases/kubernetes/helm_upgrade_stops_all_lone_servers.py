"""Right: in `helm upgrade`, "servers are replaced one at a time" (docs/kubernetes.md, O33).
Trigger: each of three sites has one server, and the upgrade asks for more CPU than a node has, so
that no new pod starts, as with a wrong image. In the control the three are in one site.
See kube.py for what it needs."""

import sys

from kube import CHART, Kube, finish, sh

if sys.argv[1:] == ["control"]:
    k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
    k.install({"east": 3})
else:
    SITES = ["east", "west", "north"]
    k = Kube({f"node{n}": f"{site}-1" for n, site in enumerate(SITES, 1)})
    k.install(dict.fromkeys(SITES, 1), init=" ".join(f"--unmasked-site={s}" for s in SITES))
k.healthy()


def servers() -> set[str]:
    return {uid for name, (uid, _) in k.pods().items() if name[-2] == "-"}


before = servers()
k.helm(f"upgrade clock {CHART} --reuse-values --set server.resources.requests.cpu=5000")
k.wait(lambda: not before & servers(), 55)
left = len(before & servers())
print(sh("kubectl -n spanclock get pods").stdout)
finish(1 if left < 2 else 0, f"{left} of 3 servers still run")
