"""Right: `recover --trust-hosts` is refused only if no host can read, or the only two disagree
(O12).
Trigger: each of two sites loses one of its two servers, and has one sound host. The operator runs
the command at once. In the control both hosts are in one site."""

import sys
import time

from world import World, disorder, verdict

SITES = {"a1": "a", "a2": "a", "b1": "b", "b2": "b"}
with World() as w:
    w.software_clocks()
    w.init(SITES)
    w.start(*SITES)
    w.host("h1", "a")
    w.host("h2", "a" if sys.argv[1:] == ["control"] else "b")
    w.healthy()
    time.sleep(2)
    w.power_off("a2", "b2")
    done = w.admin("recover", "--yes", "--trust-hosts", "--timeout", 25)
    if disorder(w.reads)[0] or not (w.now("h1") and w.now("h2")):
        sys.exit(2)
    verdict(
        done.returncode,
        f"the hosts' reads are in order, and recover exits {done.returncode}: "
        + done.stderr.splitlines()[-1],
    )
