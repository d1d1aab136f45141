"""What each check took in an earlier run of CI. .ci/save_costs.py writes the table."""

import csv
from dataclasses import replace
from functools import cache
from typing import NamedTuple

from check import ROOT, Check

TABLE = ROOT / "tests/costs.tsv"  # cmake/label_long_tests.cmake reads it too
# A real-time check works in bursts, and must find free cores for each. So it reserves a multiple of
# what it uses on average. One that is always busy has no bursts, and needs only a few spare cores.
HEADROOM = 3
MOST_SPARE_CORES = 3
LEAST_CORES = 0.5
# How many times as much CPU a simulation takes as in the release build.
SLOWDOWN = {"asan": 9.0, "ubsan": 1.5}


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float


@cache
def table() -> dict[str, Cost]:
    with TABLE.open() as file:
        rows = csv.reader((line for line in file if not line.startswith("#")), "excel-tab")
        return {name: Cost(float(wall), float(cpu)) for name, wall, cpu in rows}


def as_measured(check: Check) -> Check:
    """A check that the table lacks keeps its own cores, which should therefore be cautious."""
    if not (cost := table().get(check.name)):
        return check
    if not check.realtime:
        return replace(check, expected_s=cost.cpu_s)
    busy = cost.cpu_s / max(cost.wall_s, 0.1)
    cores = max(LEAST_CORES, min(HEADROOM * busy, busy + MOST_SPARE_CORES))
    return replace(check, expected_s=cost.wall_s, cores=cores)
