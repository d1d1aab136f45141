"""A server whose clock is sound gets no verdict that blames its clock (O35; docs/how-it-works.md:
`strained` "has a clock that misbehaves", and gets no pin).

Trigger: all servers are stopped with SIGTERM, and started 16 s later. All of them run on this
machine's one oscillator. The control restarts nothing.
"""

import collections
import sys

from three_sites import cluster, restart_all, statuses
from world import verdict

BAD_CLOCK = {"strained", "runs_ahead", "contradicted", "clock_fault"}

with cluster() as world:
    for attempt in 1, 2, 3:
        if "control" not in sys.argv:
            restart_all(world, 16)
        seen = list(statuses(world, 8))
        blamed = collections.Counter(
            f"{member['name']} is {member['verdict']}: {member['verdict_reason']}"
            for status in seen
            for member in status["members"]
            if member.get("verdict") in BAD_CLOCK
        )
        lasting = {words: count for words, count in blamed.items() if count >= 5}
        if lasting:
            break
    verdict(
        lasting, f"attempt {attempt}, of {len(seen)} statuses in 8 s: {lasting or 'none blamed'}"
    )
