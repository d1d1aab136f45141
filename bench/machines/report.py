#!/usr/bin/env python3
"""Judges a run of story.py, and prints each scope's widths in each phase of its story.

RESULTS are the folders of all machines. It exits 1 if a read was wrong or a record is missing.
"""

import argparse
import json
import lzma
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

Table = dict[str, Any]

IDLE, WAITING, STOLEN = 3, 4, 7  # columns of /proc/stat


def verdict_on(records: list[Path], programs: Path) -> Table:
    with tempfile.TemporaryDirectory() as work:
        files = [Path(work, str(n)) for n in range(len(records))]
        for file, packed in zip(files, records):
            file.write_bytes(lzma.decompress(packed.read_bytes()))
        out = Path(work, "verdict")
        command = [programs / "spanclock-lab", "verdict", *files, "--json", out]
        subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=False)
        if not out.exists():
            raise SystemExit(1)
        return dict(json.loads(out.read_text()))


def shares(machine: Table, begin: int, end: int) -> tuple[float, float]:
    """The percent of its processors' time that a machine used, and lost to its hypervisor."""
    spent = [b - a for a, b in zip(machine["ticks"][begin], machine["ticks"][end])]
    whole = sum(spent) / 100
    return 100 - (spent[IDLE] + spent[WAITING] + spent[STOLEN]) / whole, spent[STOLEN] / whole


def parts(hosts: list[Table]) -> str:
    mean = {key: statistics.mean(host[key] for host in hosts) / 1000 for key in hosts[0]}
    text = "{half_width:.2f} = server {server:.2f} + hop {hop:.2f} + drift {drift:.2f}"
    return (text + ", period {period:.0f}").format(**mean)


def print_causes(machines: list[Table], surveys: list[Table], begin: int, end: int) -> None:
    seconds = range(machines[0]["zero"] + begin + 1, machines[0]["zero"] + end + 1)
    each = [[line for line in surveys if line["second"] == second] for second in seconds]
    if any(each):
        widest = [max(s, key=lambda line: int(line["widest"]["half_width"])) for s in each if s]
        print("  median host:", parts([line["median"] for lines in each for line in lines]))
        print("  widest host:", parts([line["widest"] for line in widest]))
    for kind in "server", "hosts":
        used, stolen = zip(*(shares(one, begin, end) for one in machines if kind in one))
        print(
            f"  {kind} machines: {statistics.median(used):.0f}% busy, at most {max(used):.0f}%;"
            f" {statistics.median(stolen):.0f}% stolen, at most {max(stolen):.0f}%"
        )


def print_periods(machines: list[Table], surveys: list[Table], duration: int) -> None:
    """A capacity that servers keep shows as a level line, and one that they forget as a saw."""
    periods: dict[int, list[float]] = {}
    for line in surveys:
        second = line["second"] - machines[0]["zero"]
        periods.setdefault(second, []).append(line["median"]["period"] / 1000)
    medians = [statistics.median(periods[n]) for n in sorted(periods) if n <= duration]
    print(f"hosts' period in each second from {min(periods, default=0)} s, ms:")
    print(" ", *(f"{period:.0f}" for period in medians))


def print_phases(verdict: Table, phases: Table, late: int) -> None:
    """The verdict's seconds begin `late` after the story's."""

    def row(title: str, series: list[float], summary: Any) -> None:
        spans = [series[slice(max(a - late, 0), max(b - late, 0))] for a, b in phases.values()]
        print(f"{title:28}" + "".join(f"{summary(s) if s else float('nan'):11.2f}" for s in spans))

    print(f"{'worst second p99.9, ms':28}" + "".join(f"{name:>11}" for name in phases))
    for scope, found in ({"cluster": verdict} | verdict.get("scopes", {})).items():
        for name, site in found["sites"].items():
            row(f"{scope} scope, {name}", site["p999_ms"], max)
    for name, site in verdict["sites"].items():
        thousands = [count / 1000 for count in site["requests"]]
        row(f"k requests/s, {name}", thousands, statistics.mean)
        row("  in the busiest second", thousands, max)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--bin", type=Path, required=True)
    parser.add_argument("--causes", action="store_true", help="add the widths' parts, and the load")
    parser.add_argument("--json", type=Path, help="write the verdict, with each second")
    given = parser.parse_args()
    story = json.loads((given.plan / "story.json").read_text())
    machines = [json.loads((folder / "machine.json").read_text()) for folder in given.results]
    crowded = [folder for folder, machine in zip(given.results, machines) if "hosts" in machine]
    verdict = verdict_on([folder / "record.xz" for folder in crowded], given.bin)
    if given.json:
        given.json.write_text(json.dumps(verdict))
    late = verdict["first_second"] - machines[0]["zero"]
    scopes = [verdict, *verdict.get("scopes", {}).values()]
    wrong = verdict["order_violations"] + verdict["rate_violations"]
    logs = "".join((folder / "log").read_text() for folder in given.results)
    print(
        f"{len(machines)} of {len(story['machines'])} machines, all under load from {late} s;"
        f" {sum(scope['reads'] for scope in scopes)} reads, {wrong} wrong;"
        f" {sum(scope['chains'] for scope in scopes)} messages between machines;"
        f" {logs.count('killed at')} kills, {logs.count('steering in epoch')} elections"
    )
    print_phases(verdict, story["phases"], late)
    if given.causes:
        texts = [lzma.decompress((folder / "survey.xz").read_bytes()) for folder in crowded]
        surveys = [json.loads(line) for text in texts for line in text.splitlines()]
        for name, (begin, end) in story["phases"].items():
            print(name)
            print_causes(machines, surveys, begin, end)
        print_periods(machines, surveys, story["duration_s"])
    return int(wrong > 0 or len(machines) != len(story["machines"]))


if __name__ == "__main__":
    sys.exit(main())
