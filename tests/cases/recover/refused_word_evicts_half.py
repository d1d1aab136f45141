"""Right: a `recover` that is refused changes nothing (O2, O12).
Trigger: each of two sites loses one of its two servers, and no host is left. The operator runs
`recover --trust-hosts` at once, while the servers still listen for a host that polls slowly. In the
control they have listened long enough."""

import sys
import time

from world import World, verdict

with World() as w:
    w.software_clocks()
    w.init({"a1": "a", "a2": "a", "b1": "b", "b2": "b"})
    w.start("a1", "a2", "b1", "b2")
    w.healthy()
    assert w.admin("settings", "set", "--poll-ms", 4000).returncode == 0
    w.power_off("a2", "b2")
    time.sleep(12 if sys.argv[1:] == ["control"] else 1)
    done = w.admin("recover", "--trust-hosts", "--yes", "--timeout", 30)
    print((done.stderr + done.stdout).strip().splitlines()[-1])
    members = [m["name"] for m in w.status()["members"]]
    verdict(
        done.returncode != 1 or len(members) != 4,
        f"recover exits {done.returncode} (1 is right), and the members are {members}",
    )
