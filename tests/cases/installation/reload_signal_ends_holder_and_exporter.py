"""Right: under the package's units, the ports stay held (docs/security.md, "Ports") and the host's
metrics stay served.
Trigger: `key rotate` says to send each node SIGHUP, and the operator sends it to every process
whose name has "spanclock" in it. The agent, the server and the segments' watcher take that. The
holder of the ports and `metrics --serve` die of it. systemd counts death by SIGHUP as a clean exit,
so `Restart=on-failure` starts nothing, and the holder's unit has no `Restart=` at all. The
processes run by hand here, and the units are only read. `control`: no signal."""

import os
import re
import signal
import sys
import time
from pathlib import Path

if "SC_INSIDE" not in os.environ:  # the holder keeps its ports on every address
    os.environ["SC_INSIDE"] = "1"
    again = 'ip link set lo up && exec "$@" || exit 2'
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", again, "sh", sys.executable, *sys.argv])

from world import BIN, World, verdict  # noqa: E402

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "a"))
    commands = {
        "spanclock-ports@": ["hold-ports", w.dir / "prod/servers/s1/server.toml"],
        "spanclock-metrics": ["metrics", "--serve", "--page", w.shm / "page"],
    }
    w.argv = {unit: [BIN / "spanclock", *words] for unit, words in commands.items()}
    w.start(*commands)
    time.sleep(2)
    if any(w.procs[unit].poll() is not None for unit in commands):
        print("could not set the scene: a process did not start")
        sys.exit(2)
    if sys.argv[1:] != ["control"]:
        w.signal(signal.SIGHUP, *commands)
    time.sleep(1)
    gone = {}
    for unit in commands:
        text = Path("packaging/systemd", f"{unit}.service").read_text()
        policy = next(iter(re.findall(r"(?m)^Restart=(.*)", text)), "no")
        code = w.procs[unit].poll()
        clean = code in (0, -signal.SIGHUP)
        if code is not None and policy != "always" and (clean or policy == "no"):
            gone[unit] = f"exit {code}, Restart={policy}"
    verdict(gone, f"{len(gone)} of 2 processes have ended, and would not be started again: {gone}")
