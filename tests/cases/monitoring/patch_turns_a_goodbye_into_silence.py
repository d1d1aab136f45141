"""Right: a host whose goodbye a server has heard fails no check and holds up no rotation (O64,
docs/guarantees.md). So the runbook's patch of the servers goes on after each restart (O15).
Trigger: an agent is stopped, and its goodbye to one of three servers is lost. The host is `left`,
and the check passes. The servers are then restarted one at a time. In the control no packet is
lost."""

import signal
import sys
import time

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    for host in ("stays", "leaves"):
        w.host(host, "east", "prod", "--name", host)
    w.healthy()
    time.sleep(8)
    if "control" not in sys.argv:
        w.cut(["leaves"], ["s3"])
    w.signal(signal.SIGTERM, "leaves")
    w.procs.pop("leaves").wait()
    time.sleep(0.5)
    w.cuts.clear()
    time.sleep(25)
    until(lambda: "left" in w.admin("hosts", "--all").stdout, 0.1, "the host has not left")
    w.healthy()
    for name in SERVERS:
        w.kill(name)
        w.start(name)
        if not until(lambda: w.admin("status", "--check").returncode == 0, 20):
            print(w.admin("hosts").stdout)
            verdict(True, f"after the restart of {name}, `status --check` has failed for 20 s")
    verdict(False, "the check passed after each restart")
