#!/usr/bin/env python3
"""Judges a run of story.py, and prints each scope's widths in each phase of its story.

RESULTS are the folders of all machines. It exits 4 if a read was wrong, or 1 if a record is
missing.
"""

import argparse
import bisect
import json
import lzma
import statistics
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Any

Table = dict[str, Any]

IDLE, WAITING, STOLEN = 3, 4, 7  # columns of /proc/stat
STARVED = (0, 5, 15, 30)  # each group of machines lost at least so many percent to the hypervisor
TAKEOVERS = {"steering in": "cluster", "steers its region": "region", "steers its site": "site"}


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


def surveyed(machine: Table, begin: int, end: int) -> list[Table]:
    lines = machine.get("survey", [])
    return [line for line in lines if begin < line["second"] - machine["zero"] <= end]


def by_second(machines: list[Table], begin: int, end: int) -> list[list[Table]]:
    seconds: dict[int, list[Table]] = {}
    for machine in machines:
        for line in surveyed(machine, begin, end):
            seconds.setdefault(line["second"], []).append(line)
    return [seconds[second] for second in sorted(seconds)]


def print_causes(machines: list[Table], begin: int, end: int) -> None:
    if each := by_second(machines, begin, end):
        widest = [max(s, key=lambda line: int(line["widest"]["half_width"])) for s in each]
        print("  median host:", parts([line["median"] for lines in each for line in lines]))
        print("  widest host:", parts([line["widest"] for line in widest]))
    for kind in "server", "hosts":
        used, stolen = zip(*(shares(one, begin, end) for one in machines if kind in one))
        print(
            f"  {kind} machines: {statistics.median(used):.0f}% busy, at most {max(used):.0f}%;"
            f" {statistics.median(stolen):.0f}% stolen, at most {max(stolen):.0f}%"
        )
    rates = {
        one["server"]: (one["datagrams"][end] - one["datagrams"][begin]) / (end - begin)
        for one in machines
        if "server" in one
    }
    busiest = max(rates, key=rates.__getitem__)
    print(
        f"  datagrams a second into a server: {statistics.median(rates.values()):.0f},"
        f" at most {rates[busiest]:.0f} ({busiest})"
    )
    print_starved(machines, begin, end)


def print_starved(machines: list[Table], begin: int, end: int) -> None:
    """Each machine counts with its means over the phase."""
    groups: dict[int, list[list[float]]] = {}
    for machine in machines:
        if lines := surveyed(machine, begin, end):
            least = STARVED[bisect.bisect(STARVED, shares(machine, begin, end)[1]) - 1]
            hosts = [[line[key]["half_width"] for line in lines] for key in ("median", "widest")]
            groups.setdefault(least, []).append([statistics.mean(host) / 1000 for host in hosts])
    for least, group in sorted(groups.items()):
        medians, widests = zip(*group)
        print(
            f"  {len(group)} machines from {least}% stolen: median host"
            f" {statistics.median(medians):.2f}; widest host {statistics.median(widests):.2f},"
            f" at most {max(widests):.2f}"
        )


def print_periods(machines: list[Table], duration: int) -> None:
    """A capacity that servers keep shows as a level line, and one that they forget as a saw."""
    seconds = by_second(machines, 0, duration)
    medians = [statistics.median(line["median"]["period"] for line in s) for s in seconds]
    print("hosts' period in each second, ms:", *(f"{period / 1000:.0f}" for period in medians))


def print_away(machines: list[Table], phases: Table) -> None:
    for site in dict.fromkeys(one["site"] for one in machines if "hosts" in one):
        own = [one for one in machines if one["site"] == site and "hosts" in one]
        hosts = sum(one["hosts"] for one in own)
        print(f"{'most % away, ' + site:28}", end="")
        for begin, end in phases.values():
            counts = [sum(line["away"] for line in s) for s in by_second(own, begin, end)]
            print(f"{100 * max(counts, default=float('nan')) / hosts:11.2f}", end="")
        print()


def print_takeovers(machines: list[Table], logs: list[str]) -> None:
    for words, scope in TAKEOVERS.items():
        found = [
            (datetime.fromisoformat(line.split()[0]).timestamp() - one["zero"], one["server"])
            for one, log in zip(machines, logs)
            for line in log.splitlines()
            if "server" in one and f"Z {words}" in line
        ]
        if found:
            print(f"steerers, {scope}:", ", ".join(f"{n} at {s:.1f} s" for s, n in sorted(found)))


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
    logs = [(folder / "log").read_text() for folder in given.results]
    print(
        f"{len(machines)} of {len(story['machines'])} machines, all under load from {late} s;"
        f" {sum(scope['reads'] for scope in scopes)} reads, {wrong} wrong;"
        f" {sum(scope['chains'] for scope in scopes)} messages between machines;"
        f" {sum(log.count('killed at') for log in logs)} kills"
    )
    print_phases(verdict, story["phases"], late)
    for folder, machine in zip(given.results, machines):
        if "hosts" in machine:
            lines = lzma.decompress((folder / "survey.xz").read_bytes()).splitlines()
            machine["survey"] = [json.loads(line) for line in lines]
    print_away(machines, story["phases"])
    print_takeovers(machines, logs)
    if given.causes:
        for name, (begin, end) in story["phases"].items():
            print(name)
            print_causes(machines, begin, end)
        print_periods(machines, story["duration_s"])
    return 4 if wrong else int(len(machines) != len(story["machines"]))


if __name__ == "__main__":
    sys.exit(main())
