"""Right: an upgrade goes on once `status --check` exits 0 (docs/upgrades.md), which it does on a
healthy cluster (O7). A stray doesn't speak for the member of its name
(journal/bugs/strays/namesake-hides-the-member.md).
Trigger: s1 of a cluster of 0.6.0 died, and a new machine with this release took its name. The old
machine, still a seed, is switched on again while a server of 0.6.0 steers. In the control the new
one is called s4."""

import collections
import json
import os
import shutil
import sys
import time
from pathlib import Path

from world import BIN, World, verdict

NEW = "s4" if sys.argv[1:] == ["control"] else "s1"
with World() as w:
    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.healthy()
    w.bin = BIN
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
    w.start("first")
    time.sleep(2)
    ends: collections.Counter[str] = collections.Counter()
    for _ in range(10):
        done = w.admin("status", "--check", "--json")
        shown = next(m for m in json.loads(done.stdout)["members"] if m["name"] == NEW)
        ends[f"exit {done.returncode}, {NEW} {shown['state']} in {shown.get('version')}"] += 1
    verdict(any(not end.startswith("exit 0") for end in ends), f"the checks ended so: {dict(ends)}")
