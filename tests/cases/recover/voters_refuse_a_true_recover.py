"""Right: "If the survivors only vote, `recover` is refused until a host has turned to them, so put
one among a host's `seeds`" (docs/runbook.md).
Trigger: the only site that gives time is lost, and two servers that only vote survive. The hosts
kept their time, and their agents are restarted with the second survivor as their seed. In the
control they are given the first."""

import re
import sys
import time

from world import World, until, verdict

LOST, VOTERS, H = ["s1", "s2", "s3"], ["v1", "v2"], ["h1", "h2", "h3"]
with World() as w:
    w.init({**dict.fromkeys(LOST, "a"), "v1": "b", "v2": "c"})
    w.start(*LOST, *VOTERS)
    masked = ("settings", "set", "--no-unmasked-site", "b", "--no-unmasked-site", "c")
    until(lambda: w.admin(*masked).returncode == 0, 10, "no change")
    for host in H:
        w.host(host, "a")
    until(lambda: all(map(w.now, H)), 10, "the hosts don't read")
    time.sleep(2)
    w.power_off(*LOST)
    w.kill(*H)
    config = w.dir / "prod/hosts/a/agent.toml"
    seeds = [w.address("v1" if "control" in sys.argv else "v2")]
    config.write_text(re.sub(r"(?s)seeds = \[.*?\]", f"seeds = {seeds}", config.read_text()))
    w.start(*H)
    time.sleep(8)
    for _ in range(3):
        done = w.admin("recover", "--yes")
        if done.returncode == 0:
            break
        time.sleep(4)
    verdict(done.returncode, f"recover exits {done.returncode}: {done.stderr.splitlines()[-1]}")
