"""Right: `recover --trust-hosts` is refused only if no host can read, or the only two disagree
(O12).
Trigger: all servers lose power, and two of each site's three come back. Each of the two sites has
one sound host. In the control both hosts are in one site."""

import sys
import time

from world import World, disorder, until, verdict

SITES = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)}
said = []
for _ in range(3):
    with World() as w:
        w.software_clocks()
        w.init(SITES)
        w.start(*SITES)
        w.host("h1", "a")
        w.host("h2", "a" if sys.argv[1:] == ["control"] else "b")
        w.healthy()
        until(lambda: w.now("h1") and w.now("h2"), 10, "the hosts don't read")
        w.power_off(*SITES)
        w.start("a1", "a2", "b1", "b2")
        time.sleep(5)
        done = w.admin("recover", "--yes", "--trust-hosts")
        if disorder(w.reads)[0] or not (w.now("h1") and w.now("h2")):
            sys.exit(2)
        if "disagree" in done.stderr:
            said.append(done.stderr.splitlines()[-1])
verdict(said, f"the hosts' reads are in order, and {len(said)} of 3 were refused: {said[:1]}")
