#!/usr/bin/env python3
"""Writes tests/costs.tsv from the results of a run, for the next run to plan by."""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/support"))
import costs  # noqa: E402
import plan  # noqa: E402
import report  # noqa: E402
from check import ROOT  # noqa: E402
from ctests import tests_in  # noqa: E402

HEADING = "# Seconds and CPU seconds of checks in a run of CI, as .ci/save_costs.py wrote them.\n"
LEAST_S = 3  # a quicker check is not worth a row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("times", nargs="?", type=Path, default=report.LOGS / "times.tsv")
    parser.add_argument("--add", action="store_true",
                        help="the run was of some checks only, so keep the rows of the others")
    options = parser.parse_args()
    if not (results := report.read(options.times)):
        parser.error(f"{options.times} has no results")
    pure = {test.name: test for test in tests_in(ROOT / "build") if not test.realtime}
    builds = {check.name for check in plan.setup()}  # their order is fixed
    table = dict(costs.table()) if options.add else {}
    for result in results:
        stage, _, test = result.name.partition("/")
        name, cost = result.name, costs.Cost(result.wall_s, result.cpu_s)
        if test in pure:  # its cost in the release build stands for all builds
            if stage not in ("test", "ubsan"):
                continue
            cpu_s = result.cpu_s / costs.SLOWDOWN.get(stage, 1)
            name, cost = f"test/{test}", costs.Cost(cpu_s, cpu_s)
            wanted = cpu_s > 0.5 or "sim" in pure[test].labels
        else:
            wanted = stage == "cases" or (cost.wall_s >= LEAST_S and name not in builds)
        table.pop(name, None)
        if result.failed and name in costs.table():  # it may have ended early
            table[name] = costs.table()[name]
        elif wanted and not result.failed:
            table[name] = cost
    costs.TABLE.write_text(HEADING + "".join(
        f"{name}\t{cost.wall_s:.1f}\t{cost.cpu_s:.1f}\n" for name, cost in sorted(table.items())))


main()
