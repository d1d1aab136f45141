"""`status` sums up hosts by their last reports, which come every 4 s (O46, O23). So it doesn't show
a site's hosts past the expected half-width, with none in trouble, 10 s after all of them
narrowed.
Trigger: one site's servers are down for 20 s, so its host reports to another site, and then
return. The control stops none."""

import json
import sys
import time

from three_sites import cluster
from world import MS, until, verdict

EAST = "e1", "e2", "e3"
with cluster() as world:

    def true_width(kinds=("cluster", "site")):
        why = json.loads(world.cli("why", "--json", "--page", world.shm / "h-east.page").stdout)
        scopes = [scope for scope in why["scopes"] if scope["kind"] in kinds]
        return max(scope["half_width_ns"] or 250 * MS for scope in scopes)

    if "control" not in sys.argv:
        world.power_off(*EAST)
        time.sleep(20)
        world.start(*EAST)
    # One host can't give the site its time back, so that scope first waits out any lease.
    resumed_by = time.monotonic() + 15
    until(lambda: true_width(["cluster"]) < MS, 10, "the host did not narrow")
    until(lambda: true_width() < MS, resumed_by - time.monotonic(), "its site did not narrow")
    if until(lambda: true_width() > 2 * MS, 10):
        sys.exit(2)
    done = world.admin("status", "--check", "--json")
    hosts = json.loads(done.stdout)["hosts"]
    shown = next(site for site in hosts["sites"] if site["name"] == "east")["half_width"]["p50_ns"]
    verdict(
        False,
        (
            f"the host has {true_width() / MS:.2f} ms; `status` shows a median of"
            f" {shown / MS:.2f} ms, {hosts['in_trouble']} in trouble, and exits {done.returncode}"
        ),
        late=shown > 5 * MS,
    )
