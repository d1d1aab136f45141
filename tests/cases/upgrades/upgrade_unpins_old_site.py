"""Right: neighbouring releases run together, so servers can be upgraded one at a time
(docs/upgrades.md), and healthy hosts stay under 5 ms in each scope meanwhile (B2, C6).

Trigger: `frame_ms` is 2000, and the first of two sites is upgraded from 0.6.0. There is no fault.
The control restarts the same servers on 0.6.0.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from net import B, Net, until, verdict

OLD = os.environ["LAST_RELEASE"] + "/build/bin/"

with Net([3, 3], hosts=1, remote=False, burst=0) as net:
    shutil.rmtree(net.D / "c")
    subprocess.run([OLD + "spanclock", *net.init_argv[1:]], check=True, capture_output=True)
    for argv in net.argv.values():
        argv[0] = argv[0].replace(B, OLD)
    net.up()
    net.finish()
    until(lambda: net.admin("settings", "set", "--frame-ms", 2000) == 0, 5, "setting refused")
    for name in ("a1", "a2", "a3"):
        net.kill(name, how=signal.SIGTERM)
        net.argv[name][0] = (OLD if "control" in sys.argv else B) + "spanclock-server"
        net.start(name)
        time.sleep(1)
        until(lambda: net.admin("status", "--check") == 0, 10, "the check fails too early")
    widest = 0.0
    end = time.monotonic() + 45
    while time.monotonic() < end and widest < 8:
        widest = max(widest, net.width("hb1", "site"))
        time.sleep(0.1)
    verdict(
        False,
        (
            f"site b's scope reached {widest} ms; `status --check` exits"
            f" {net.admin('status', '--check')}"
        ),
        late=widest >= 5,
    )
