"""Right: a forward step of a host's wall clock only widens it until its next sync (C25), with names
of any length up to 63 bytes (O16).
Trigger: the host's region has a name of 40 bytes, and `expected_half_width_ms` is set. The wall
clock steps forward by 5 ms. The control's region has a short name."""

import sys
import time

from world import MS, World, until, verdict

REGION = "east" if "control" in sys.argv else "production-north-america-east-new-jersey"
SITES = {"s1": "carteret", "s2": "carteret", "s3": "carteret"}
with World() as w:
    w.software_clocks()
    w.init(SITES, "--region", f"{REGION},carteret", "--expected-half-width", "cluster,10")
    w.start(*SITES)
    w.host("h", "carteret")
    w.healthy()
    time.sleep(7)  # the agent has measured its oscillator
    w.jump("h", wall=5 * MS)
    ended = until(lambda: w.procs["h"].poll() is not None, 2)
    last = (w.dir / "h.log").read_text().splitlines()[-1].split("/src/")[-1]
    verdict(ended, f"the agent's exit status: {w.procs['h'].poll()}; its last words: {last}")
