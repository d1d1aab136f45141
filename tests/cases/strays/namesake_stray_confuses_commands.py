"""Right: commands work while a majority runs and answers ("One reachable server is enough",
docs/commands.md), and show the history that will win (docs/internals/membership.md).
Trigger: s1 died, was removed, and a new machine took its name; the other two were replaced as well.
The old s1, which is still a seed, is switched on again with its old disk. Nobody recovers it. In
the control the replacement is called s6."""

import collections
import shutil
import sys

from world import World, verdict

OLD = ["s1", "s2", "s3"]
NEW = ["s4", "s5", "s6" if sys.argv[1:] == ["control"] else "s1"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    shutil.move(w.dir / "prod/servers/s1", w.dir / "first")  # that machine's own files
    toml = w.dir / "first/server.toml"
    toml.write_text(toml.read_text().replace(f"{w.shm}/s1", f"{w.shm}/first"))
    w.argv["first"] = [*w.argv["s1"][:2], toml]
    w.numbers["first"], w.numbers["s1"] = w.numbers["s1"], 50
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    if w.admin("steer", "transfer", NEW[-1]).returncode:
        sys.exit(2)
    w.start("first")
    ends = collections.Counter()
    for n in range(30):
        done = w.admin("settings", "set", "--poll-ms", 200 + n, "--timeout", 2)
        ends[done.returncode, done.stderr.strip()[:70]] += 1
        if sum(ends.values()) - ends[0, ""] >= 5:
            break
    verdict(any(code for code, _ in ends), f"changes ended so: {dict(ends)}")
