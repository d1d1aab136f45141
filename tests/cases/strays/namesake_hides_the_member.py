"""Right: `status --check` passes on a healthy cluster, and names its steerer (O6, O7). Of a member
and a stray of its name, "the one whose history would win" speaks (journal of 2c41b668).
Trigger: s1 died, was removed, and a new machine took its name, as the runbook allows. The old
machine, which is still a seed, is switched on again. The new s1 steers. `status --check` is run
with a second admin.toml, which last looked before all that. In the control the new one is s4."""

import collections
import json
import shutil
import sys
import time

from world import World, verdict

NEW = "s4" if sys.argv[1:] == ["control"] else "s1"


def checks(config: str) -> collections.Counter[str]:
    ends: collections.Counter[str] = collections.Counter()
    for _ in range(10):
        done = w.admin("status", "--check", "--json", config=config)
        status = json.loads(done.stdout)
        state = next(m["state"] for m in status["members"] if m["name"] == NEW)
        ends[f"exit {done.returncode}, steerer {status['steerer']}, {NEW} {state}"] += 1
    return ends


with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/monitor.toml")
    w.start("s1", "s2", "s3")
    w.healthy(config="monitor.toml")
    w.power_off("s1")
    shutil.move(w.dir / "prod/servers/s1", w.dir / "first")  # that machine's own files
    toml = w.dir / "first/server.toml"
    toml.write_text(toml.read_text().replace(f"{w.shm}/s1", f"{w.shm}/first"))
    w.argv["first"] = [*w.argv["s1"][:2], toml]
    w.numbers["first"], w.numbers["s1"] = w.numbers["s1"], 50
    if w.admin("member", "remove", "s1").returncode:
        sys.exit(2)
    w.join(NEW, "east")
    w.healthy()
    if w.admin("steer", "transfer", NEW).returncode:
        sys.exit(2)
    w.start("first")
    time.sleep(2)
    ends = checks("monitor.toml")
    verdict(any(not end.startswith("exit 0") for end in ends), f"the checks ended so: {dict(ends)}")
