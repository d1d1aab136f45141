"""Right: a server's pod never stops as the second one down (O33), and the manual's command for a
pod that stays `Terminating` stops it (docs/kubernetes.md).
Trigger: one server is down and another waits to stop, when the cluster's DNS fails for 15 s. In the
control it doesn't. See kube.py for what it needs."""

import re
import shlex
import sys

from kube import ROOT, Kube, finish, run

control = sys.argv[1:] == ["control"]
k = Kube({f"node{n}": "east-1" for n in (1, 2, 3)})
k.install({"east": 3})
k.healthy()
down, waiting = k.nodes.pod("clock-east-0"), k.nodes.pod("clock-east-2")
down.stopping.set()
down.thread.join()
run("kubectl", "-n", "spanclock", "delete", "pod", waiting.name, "--wait=false")
log = waiting.folder / "log"
k.wait(lambda: "Waiting for clock-east-0" in log.read_text(), 20, "the pod doesn't wait")

k.nodes.dns_works = control
if k.wait(lambda: not waiting.thread.is_alive(), 15):
    finish(1, f"{waiting.name} stopped as the second one: {log.read_text().splitlines()[-3:]}")
k.nodes.dns_works = True

manual = (ROOT / "docs/kubernetes.md").read_text()
(remedy,) = re.findall(r"`kubectl [^`]*exec POD -- ([^`]*)`", manual)
waiting.execute(*shlex.split(remedy))
stops = k.wait(lambda: not waiting.thread.is_alive(), 10)
finish(0 if stops else 1, f"it waits on, and `{remedy}` {'stops' if stops else 'leaves'} it")
