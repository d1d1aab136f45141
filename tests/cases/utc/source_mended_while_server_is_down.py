"""Right: a reference whose source has been mended is good again within a few of chronyd's polls
(U3, U7).
Trigger: one chronyd's NTP source is ten minutes ahead. The operator stops the server, mends the
source, restarts chronyd, and starts the server 8 s later. In the control the source was ten minutes
behind."""

import json
import subprocess
import sys
import time
from collections.abc import Callable

import references
from references import S, Truth


def state() -> str:
    status = json.loads(references.sh("spanclock status --json --config c/admin.toml").stdout)
    return next(one["state"] for one in status["utc"]["references"] if "s1" in one.values())


def comes(test: Callable[[], bool], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


Truth.error[0] = -600 * S if sys.argv[1:] == ["control"] else 600 * S
clock, processes = references.bring_up("iburst minpoll 0 maxpoll 0")
if not comes(lambda: state() == "outvoted", 15):
    print("could not set the scene: s1 is", state())
    sys.exit(2)
chronyd, server = processes["c1"], processes["s1"]
for process in server, chronyd:
    process.terminate()
    process.wait()
Truth.error[0] = 0
subprocess.Popen(chronyd.args, stderr=subprocess.DEVNULL)
time.sleep(8)
subprocess.Popen(server.args, stderr=subprocess.DEVNULL)
time.sleep(6)
good = comes(lambda: state() == "good", 15)
print("after the mending, the reference is", state())
sys.exit(0 if good else 1)
