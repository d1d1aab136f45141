"""Right: `cluster up` on a folder whose first start was interrupted gives stamps near the date, as
a first start does, and as a start after a reboot does (O14).

Trigger: Ctrl-C during the first `cluster up`, before the cluster is founded. In the control it
comes after `ready`.
"""

import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local import BIN, cli, verdict

control = sys.argv[1:] == ["control"]
folder = Path(tempfile.mkdtemp(prefix="case-"))


def up():
    argv = [BIN / "spanclock", "cluster", "up", "--dir", folder, "--timeout", "30"]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def no_scene(why):
    print("could not set the scene:", why)
    sys.exit(2)


process = up()
try:
    if control:
        process.stdout.readline()
    while process.poll() is None and not (folder / "local.toml").exists():
        time.sleep(0.001)
    process.send_signal(signal.SIGINT)
    if "ready" in process.communicate()[0]:
        no_scene("the first start was not interrupted")
    process = up()
    if not process.stdout.readline().startswith("ready"):
        verdict(True, f"the second start failed: {process.communicate()[1]}")
    page = json.loads((folder / "cluster.json").read_text())["hosts"][0]["page"]
    lead = json.loads(cli("now", "--json", "--page", page).stdout)["latest_ns"] / 1e9 - time.time()
    verdict(abs(lead) > 10, f"stamps lead the date by {lead:.1f} s")
finally:
    process.terminate()
    process.wait()
    if (folder / "local.toml").exists():
        number = int(re.search(r"id = (\d+)", (folder / "local.toml").read_text())[1])
        shutil.rmtree(f"/dev/shm/spanclock-{number:016x}", ignore_errors=True)
    shutil.rmtree(folder)
