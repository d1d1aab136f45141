#!/usr/bin/env python3
"""Prints a Markdown table of reports from `spanclock-lab run --json`."""

import argparse
import json
from pathlib import Path
from typing import Any

COLUMNS = (
    "scenario",
    "seed",
    "median / headline / max, ms",
    "commit wait median / p99, ms",
    "million stamps/s",
    "result",
)
COST_COLUMNS = (
    "scenario",
    "seed",
    "hosts' requests/s",
    "control packets/s between sites",
    "fsyncs/s",
    "CPU s: servers / agents",
)
CROWD_COLUMNS = (
    "hosts",
    "requests/s",
    "reads checked / out of order",
    "median / headline / max, ms",
    "CPU for a request, µs: servers / agents",
    "result",
)


def joined(values: list[float | None], form: str) -> str:
    return " / ".join("-" if value is None else format(value, form) for value in values)


def widths_and_waits(scope: dict[str, Any]) -> list[str]:
    widths, waits = scope["half_width_ms"], scope["commit_wait_ms"]
    return [joined([widths["median"], widths["headline"], widths["max"]], ".3f"),
            joined([waits["median"], waits["p99"]], ".2f")]


def width_rows(report: dict[str, Any]) -> list[list[str]]:
    """One for cluster time, and one for each narrower scope that was stamped in."""
    cluster = [report["name"], str(report["seed"]), *widths_and_waits(report),
               f"{report['stamps_per_s'] / 1e6:.2f}", "; ".join(report["failures"]) or "passed"]
    return [cluster, *([f"in a {kind}", "", *widths_and_waits(scope), "", ""]
                       for kind, scope in (report["scopes"] or {}).items())]


def cost_rows(report: dict[str, Any]) -> list[list[str]]:
    costs = report["costs"]
    return [[
        report["name"],
        str(report["seed"]),
        f"{report['requests_per_s']['mean']:,.0f}",
        f"{costs['wan_control_packets_per_s']:,.0f}",
        f"{costs['fsyncs_per_s']:.1f}",
        joined([costs["server_cpu_s"], costs["agent_cpu_s"]], ".1f"),
    ]]


def crowd_rows(report: dict[str, Any]) -> list[list[str]]:
    widths, costs = report["half_width_ms"], report["costs"]
    per_s = report["requests_per_s"]["mean"]
    requests = per_s * report["duration_s"]
    return [[
        f"{report['hosts']:,}",
        f"{per_s:,.0f}",
        joined([report["reads_checked"], report["order_violations"]], ","),
        joined([widths["median"], widths["headline"], widths["max"]], ".3f"),
        joined([costs[f"{role}_cpu_s"] * 1e6 / requests for role in ("server", "agent")], ".1f"),
        "; ".join(report["failures"]) or "passed",
    ]]


TABLES = {"widths": (COLUMNS, width_rows), "costs": (COST_COLUMNS, cost_rows),
          "crowd": (CROWD_COLUMNS, crowd_rows)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path)
    parser.add_argument("--costs", dest="table", action="store_const", const="costs",
                        default="widths", help="show packets, fsyncs and CPU instead")
    parser.add_argument("--crowd", dest="table", action="store_const", const="crowd",
                        help="show requests, and what each one cost")
    options = parser.parse_args()
    columns, rows_of = TABLES[options.table]
    rows = [row for path in options.reports for row in rows_of(json.loads(path.read_text()))]
    for cells in [list(columns), ["---"] * len(columns), *rows]:
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
