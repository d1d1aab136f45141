"""Right: `status --check` passes on a healthy cluster (O7). Of a member and a stray of its name,
the one whose history would win speaks (journal/bugs/strays/namesake-stray-confuses-commands.md).
Trigger: s1 died, was removed, and a new machine took its name. The old machine, which is still a
seed, is switched on again. The new s1 is 5 ms further from the operator than the other servers.
In the control the new one is called s4."""

import collections
import json
import shutil
import sys
import time

from world import World, verdict

NEW = "s4" if sys.argv[1:] == ["control"] else "s1"
with World(relayed=True) as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.healthy()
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
    if w.admin("steer", "transfer", "s2").returncode:
        sys.exit(2)
    w.delays[w.number(NEW), w.number("outside")] = 5
    w.start("first")
    time.sleep(2)
    ends: collections.Counter[str] = collections.Counter()
    for _ in range(10):
        done = w.admin("status", "--check", "--json")
        state = next(m["state"] for m in json.loads(done.stdout)["members"] if m["name"] == NEW)
        ends[f"exit {done.returncode}, {NEW} {state}"] += 1
    verdict(any(not end.startswith("exit 0") for end in ends), f"the checks ended so: {dict(ends)}")
