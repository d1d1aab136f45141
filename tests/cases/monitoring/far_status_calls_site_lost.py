"""Right: `status --check` exits 0 on a healthy cluster, and the manual allows round trips of up to
1 s (O5, O21).
Trigger: the operator's round trip to the servers is 900 ms. In the control it is 300 ms."""

import sys

from net import Net, verdict

ROUND_TRIP_MS = 300 if sys.argv[1:] == ["control"] else 900

with Net([3], hosts=1, burst=1, remote=False) as w:
    w.up(settle=0)
    w.link(["admin"], None, 0, ROUND_TRIP_MS * 500)
    done = w.cli("status", "--check", t=10)
    verdict(done.returncode, f"`status --check` exits {done.returncode}: {done.stdout[-200:]!r}")
