"""`status` and `why` name the true cause of a width (O3; docs/runbook.md, "A host is too wide").
What an outage has left is `recovery`, with the time that it takes to go. `geography` is what the
round trips between sites explain.
Trigger: all servers are stopped with SIGTERM, and started 16 s later, on loopback. The control
restarts nothing."""

import json
import sys

from three_sites import cluster, restart_all, statuses
from world import MS, verdict

with cluster() as world:
    for attempt in 1, 2, 3:
        if "control" not in sys.argv:
            restart_all(world, 16)
        seen = wrong = wrong_hosts = 0
        example = "no false geography"
        for status in statuses(world, 8):
            seen += 1
            trip = max((link["round_trip_ns"] or 0 for link in status["links"]), default=0)
            most = trip + 2 * MS
            far = [s for s in status["sites"] if (s["parts"] or {}).get("geography_ns", 0) > most]
            wrong += bool(far)
            for site in far[:1]:
                example = (
                    f"the longest round trip is {trip / MS:.3f} ms, but {site['name']} has"
                    f" {site['parts']}, and recovery_left_ns {site['recovery_left_ns']}"
                )
            whys = [
                json.loads(world.cli("why", "--json", "--page", world.shm / f"{h}.page").stdout)
                for h in world.handles
            ]
            wrong_hosts += any(why["parts"]["geography_ns"] > most for why in whys)
        if wrong >= 3:
            break
    verdict(
        wrong >= 3,
        (
            f"attempt {attempt}: `status` wrong in {wrong} of {seen}, `why` in {wrong_hosts};"
            f" {example}"
        ),
    )
