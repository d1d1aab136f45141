"""Right: `recover` says which servers it has removed, since they must not start from their disks
again, and what the cluster waits for next.
Trigger: two of three servers are lost, and the operator gives --down-for all the same. No
site is left to give time, so it can't be used. `control` leaves that option out."""

import sys
from time import sleep

from net import Net, until, verdict

with Net([3], remote=False, burst=1) as w:
    w.up()
    w.off("a2", "a3")
    sleep(3)
    until(lambda: "--down-for DURATION" in w.cli("status").stdout, 10, "no command is named")
    done = w.cli("recover", "--yes", *["--down-for", "2s"] * ("control" not in sys.argv), t=8)
    until(lambda: len(w.status().get("members", [])) == 1, 5, "nobody was removed")
    said = done.stdout + done.stderr
    verdict("Removed: a2, a3" not in said or "--unmasked-site" not in said, said)
