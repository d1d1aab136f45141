"""Right: a change that was acknowledged is never lost without an operator's word (B5).
Trigger: all servers are stopped, and copies of them save a change. Then the originals start, and
the host that knows of the change is paused meanwhile. In the control it runs."""

import shutil
import signal
import sys
import time

from world import BIN, World, until, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "a"))
    w.start(*S)
    w.host("h1", "a")
    w.healthy()
    w.kill(*S)
    originals = dict(w.argv)
    for name in S:
        path = shutil.copytree(w.dir / "prod/servers" / name, w.dir / name) / "server.toml"
        path.write_text(path.read_text().replace(f'{w.shm}/{name}"', f'{w.shm}/{name}-copy"'))
        w.argv[name] = [BIN / "spanclock-server", "--config", path]
    w.start(*S)
    until(lambda: w.admin("settings", "set", "--poll-ms", 150).returncode == 0, 25, "no change")
    time.sleep(2)
    w.kill(*S)
    if "control" not in sys.argv:
        w.signal(signal.SIGSTOP, "h1")
    w.argv = originals
    w.start(*S)
    if not until(lambda: w.status().get("steerer"), 10):
        verdict(False, "the originals wait")
    poll = w.status()["settings"]["host_poll_ns"] // 10**6
    verdict(poll != 150, f"the poll was set to 150 ms, and the originals go on with {poll} ms")
