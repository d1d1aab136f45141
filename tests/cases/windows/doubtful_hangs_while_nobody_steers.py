"""Right: `spanclock doubtful` gives its list once the agent has synced, also while nobody steers,
so that the list can be saved before a reboot. An earlier read lies in a clear time.
Trigger: three servers of five are down. The host syncs with the other two, whose spans widen as
fast as its own. Its oscillator is 80 ppm fast. In the control two are down."""

import json
import sys
import time

from world import World, verdict

SERVERS = ["s1", "s2", "s3", "s4", "s5"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"))
    w.jump("h1", ppm=80)
    w.start(*SERVERS)
    w.host("h1", "east")
    w.healthy()
    w.kill(*SERVERS[3:] if "control" in sys.argv else SERVERS[2:])
    time.sleep(4)
    earliest, latest = w.now("h1")
    done = w.cli("doubtful", "--host", "h1", "--page", w.shm / "h1.page", "--timeout", 8)
    clear = any(
        record["kind"] == "clear" and record["from_ns"] <= earliest and latest <= record["to_ns"]
        for record in map(json.loads, done.stdout.splitlines())
    )
    verdict(
        done.returncode != 0 or not clear,
        f"at a half-width of {(latest - earliest) / 2e6:.2f} ms, listed as clear: {clear};"
        f" doubtful exits {done.returncode}: {done.stderr.strip()}",
    )
