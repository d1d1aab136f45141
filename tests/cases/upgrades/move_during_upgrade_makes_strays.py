"""Right: servers may all move at once (docs/runbook.md), also in the middle of an upgrade, and
commands then go on (O5).
Trigger: one server has been upgraded, and a change was noted. Then all move, and a server of
0.6.0 steers. In the control they restart in place."""

import os
import sys
import time
from pathlib import Path

from world import BIN, World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    w.bin = BIN
    w.kill("s1")
    w.argv["s1"][0] = BIN / "spanclock-server"
    w.start("s1")
    w.healthy()
    for words in (("steer", "transfer", "s3"), ("settings", "set", "--poll-ms", 150)):
        if w.admin(*words).returncode:
            sys.exit(2)
    time.sleep(1)
    w.healthy()
    w.kill(*SERVERS)
    for number, name in enumerate([] if sys.argv[1:] == ["control"] else SERVERS, 50):
        old = w.address(name)
        w.numbers[name] = number
        for toml in w.dir.glob("prod/**/*.toml"):
            toml.write_text(toml.read_text().replace(old, w.address(name)))
    # Commands with another configuration leave this one's notes as they are.
    (w.dir / "prod/other.toml").write_text((w.dir / "prod/admin.toml").read_text())
    w.start(*SERVERS)

    def moved() -> bool:
        members = w.status(config="other.toml").get("members", [])
        return [m["address"] for m in members] == [w.address(name) for name in SERVERS]

    until(moved, 30, "the roster doesn't follow")
    w.healthy(config="other.toml")
    if w.admin("steer", "transfer", "s2", config="other.toml").returncode:
        sys.exit(2)
    done = w.admin("settings", "set", "--poll-ms", 200, "--timeout", 5)
    verdict(done.returncode, f"a change exits {done.returncode}: {done.stderr.strip()}")
