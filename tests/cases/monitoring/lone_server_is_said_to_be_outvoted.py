"""Right: a host that has one server never says that a wrong one would be outvoted.
Trigger: the settings of an unmasked site change. The control changes none."""

import sys
import time

from world import World, until, verdict

with World() as w:
    w.init({"s1": "east"})
    w.start("s1")
    w.host("h1", "east")
    w.healthy()
    log = w.dir / "h1.log"
    until(lambda: "unmasked" in log.read_text(), 20, "the host does not sync")
    before = log.read_text().count("outvoted")
    for poll_ms in () if "control" in sys.argv else range(100, 104):
        if w.admin("settings", "set", "--poll-ms", poll_ms).returncode:
            sys.exit(2)
        time.sleep(1.2)
    said = log.read_text().count("outvoted") - before
    verdict(said, f"the host said {said} times that a wrong server would be outvoted")
