"""Right: at feature level 3 a site's doubtful window is the cluster's, 500 ms longer at each end
(C28, docs/upgrades.md), and one list from `spanclock doubtful` serves all scopes
(docs/ledgers.md).
Trigger: an agent of this release hears servers of 0.4.0, which are then upgraded to 0.6.0. The
level is raised to 3. The agent's clocks then jump, only so that there is a window to look at. In
the control the agent is upgraded after the last server."""

import ctypes
import os
import sys
import time
from pathlib import Path

from world import BIN, LIB, MS, World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.bin = Path(os.environ["RELEASE_0_4_0"]) / "build/bin"
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.host("h1", "east")
    w.healthy()
    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"

    def restart(name: str) -> None:
        w.kill(name)
        w.argv[name][0] = (w.bin if name in SERVERS else BIN) / w.argv[name][0].name
        w.start(name)
        time.sleep(1)
        w.healthy()

    for name in [*SERVERS, "h1"] if "control" in sys.argv else ["s1", "h1", "s2", "s3"]:
        restart(name)
    if w.admin("settings", "set", "--feature-level", 3).returncode:
        sys.exit(2)
    w.bin = BIN
    w.jump("h1", counters=50 * MS, wall=50 * MS)
    until(lambda: w.doubts("h1"), 5, "the jump gives no window")
    time.sleep(2)

    def window(scope: bytes) -> list[int]:
        handle, doubt = ctypes.c_void_p(), (ctypes.c_int64 * 3)()
        if LIB.spanclock_open_scope(bytes(w.shm / "h1.page"), scope, ctypes.byref(handle)):
            sys.exit(2)
        LIB.spanclock_doubtful(handle, doubt)
        return doubt[1:]

    cluster, site = window(b"cluster"), window(b"site")
    longer = [(cluster[0] - site[0]) / MS, (site[1] - cluster[1]) / MS]
    listed = w.cli("doubtful", "--host", "h1", "--page", w.shm / "h1.page").stdout
    verdict(min(longer) < 500, f"{listed}the site's window is longer by {longer} ms at its ends")
