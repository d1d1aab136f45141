"""Right: `recover` says whether the time is back, and otherwise gives the wait and its remedy (O6).
A site's lone server gives no time (C21).
Trigger: two of three servers are lost, the steerer survives, and `recover` is run at once. It
prints "Recovered.", or `gives_time: true`. In the control it is run 20 s later."""

import json
import sys
import time

from world import World, until, verdict

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.host("h", "east")
    w.healthy()
    until(lambda: w.admin("steer", "transfer", "s1").returncode == 0, 10, "no transfer")
    time.sleep(1)
    w.power_off("s2", "s3")
    time.sleep(20 if "control" in sys.argv else 2)
    done = w.admin("recover", "--yes", "--json")
    until(lambda: done.returncode == 0, 0.1, done.stderr)
    said = json.loads(done.stdout)
    time.sleep(5)
    waits = [wait["why"] for wait in w.status()["waits"]]
    verdict(said["gives_time"] and waits, f"`recover` says {said}; `status` says {waits}")
