"""Right: the chart's agent runs on any node, so after `helm upgrade` reads go on (O25,
O33).
Trigger: the node's name has 70 bytes; Kubernetes allows 253. The agent is run by the rendered
chart's command, with its folders moved. The control has a short name."""

import os
import re
import subprocess
import sys
from pathlib import Path

from local import cli, cluster, verdict

NODE = "payments-prod-x7k2p-worker-a-9fq4z"
if "control" not in sys.argv:
    NODE += ".c.harrowgate-exchange-prod.internal"
chart = subprocess.check_output(
    [os.environ["HELM"], "template", "clock", "packaging/helm/spanclock"], text=True
)
command = re.findall(r"command: \[(spanclock-agent.*)\]", chart)[0]
with cluster("--hosts", 0) as (folder, nodes):
    command = command.replace("$(NODE)", NODE).replace("/var/lib", str(folder))
    program, *words = command.split(", ")
    page = Path(nodes["runtime_dir"], "page")
    words += ["--config", folder / "c/hosts/a/agent.toml", "--page", page]
    agent = subprocess.Popen([Path("build/bin", program).resolve(), *words])
    ready = cli("wait", "--ready", "--page", page, "--timeout", 10).returncode == 0
    status = agent.poll()
    agent.kill()
    verdict(not ready, f"the agent's exit status is {status}; the node reads: {ready}")
