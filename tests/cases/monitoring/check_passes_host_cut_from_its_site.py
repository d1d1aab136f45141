"""Right: `status --check` fails unless all hosts are under the expected half-width in each scope,
and `hosts` lists one that isn't (O7, O22, O44).
Trigger: two sites, with the cluster's scope expected at 63 ms as docs/configuration.md shows,
and sites at the default of 5. One host is cut off from its own site's servers. Its agent runs,
and gets cluster time from the other site, while its site's scope widens. `control` leaves the
setting out."""
import time
from time import sleep

from net import Net, sys, until, verdict

FLAGS = [] if "control" in sys.argv else ["--expected-half-width", "cluster,63"]
with Net([3, 3], hosts=2, flags=FLAGS, burst=1, remote=False) as w:
    w.up()
    until(lambda: w.admin("status", "--check") == 0, 20, "the check never passed")
    w.cut(["ha1"], ["a1", "a2", "a3"])
    cut, missed = time.monotonic(), []
    while time.monotonic() - cut < 45:
        before = w.width("ha1", "site")
        if w.admin("status", "--check") == 0 and before >= 5.5:
            missed.append((round(time.monotonic() - cut, 1), before))
            listed = w.cli("hosts").stdout.strip()
        sleep(0.5)
    verdict(
        missed,
        (
            f"`status --check` exited 0 {len(missed)} times while a host read over the expected 5"
            f" ms in its site's scope, from {missed[0][0]} s ({missed[0][1]} ms) to"
            f" {missed[-1][0]} s ({missed[-1][1]} ms) into the cut. `hosts` said: {listed}"
            if missed
            else "`status --check` never passed while a host was wider than expected"
        ),
    )
