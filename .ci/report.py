"""Keeps the results of a run in a table, and prints what failed and where the time went."""

import csv
import re
import time
from collections import defaultdict
from pathlib import Path

import costs
from check import ROOT, Result
from schedule import log_of

LOGS = ROOT / "build-ci/logs"
PROGRESS = re.compile(r"\[\d+/\d+\] ")  # ninja's
LINES_OF_FAILURES = 200  # for all together, so that the end of the output can show them
SLOWEST = 10


def lines_of(file: Path) -> list[str]:
    return file.read_text().splitlines() if file.exists() else []


def append(result: Result, times: Path) -> None:
    figures = (result.wall_s, result.cpu_s, result.start_s, result.stall_ms)
    with times.open("a") as file:
        print(result.name, result.verdict, *(f"{figure:.2f}" for figure in figures),
              result.replayed, sep="\t", file=file)


def read(times: Path) -> list[Result]:
    return [Result(name, verdict, wall_s=float(wall), cpu_s=float(cpu), start_s=float(start),
                   stall_ms=float(stall), replayed=replayed)
            for name, verdict, wall, cpu, start, stall, replayed
            in csv.reader(lines_of(times), "excel-tab")]


def print_failures(failed: list[Result]) -> None:
    for result in failed[:LINES_OF_FAILURES // 8]:
        lines = [line[:300] for line in lines_of(log_of(result.name, LOGS))
                 if not PROGRESS.match(line)]
        shown = max(7, min(60, LINES_OF_FAILURES // len(failed)))
        print(f"-- {result.name}", *lines[-shown:], sep="\n")


def print_stages(results: list[Result]) -> None:
    stages = defaultdict(list)
    for result in results:
        stages[result.name.partition("/")[0]].append(result)
    print(f"\n{'stage':16}{'checks':>7}{'failed':>7}{'from s':>8}{'to s':>7}{'sum of s':>10}"
          f"{'CPU s':>8}")
    for stage, its in [*stages.items(), ("all", results)]:
        print(f"{stage:16}{len(its):7}{sum(each.failed for each in its):7}"
              f"{min((each.start_s for each in its), default=0):8.0f}"
              f"{max((each.start_s + each.wall_s for each in its), default=0):7.0f}"
              f"{sum(each.wall_s for each in its):10.0f}{sum(each.cpu_s for each in its):8.0f}")


def print_slowest(results: list[Result]) -> None:
    print(f"\n{'s':>6}{'CPU s':>7}  the slowest checks")
    for result in sorted(results, key=lambda result: -result.wall_s)[:SLOWEST]:
        print(f"{result.wall_s:6.0f}{result.cpu_s:7.0f}  {result.name}")


def print_names(title: str, names: list[str]) -> None:
    if names:
        print(title, *names[:100], sep="\n  ")


def print_report(results: list[Result], began: float) -> None:
    failed = [result for result in results if result.failed]
    skipped = [result.name for result in results if result.verdict == "skipped"]
    print_failures(failed)
    print_stages(results)
    print_slowest(results)
    print(f"\nThe run took {(time.time() - began) / 60:.1f} minutes.")
    if new := [result for result in results if result.name.startswith("cases/")
               and result.name not in costs.table()]:
        print(f"tests/costs.tsv lacks {len(new)} cases. `.ci/save_costs.py` brings it up to date.")
    print_names("Played again, alone:", [f"{result.name}: {result.verdict}, after {result.replayed}"
                                         for result in results if result.replayed])
    print_names("Skipped, and so checked nothing:", skipped)
    print_names("Failed, by being late or wide:", [r.name for r in failed if r.verdict == "LATE"])
    print_names("Failed:", [r.name for r in failed if r.verdict != "LATE"])
    if failed:
        print("The logs are in build-ci/logs. `.ci/run --failed` runs just these again.")
    print(f"{len(results) - len(failed) - len(skipped)} passed, {len(failed)} failed, "
          f"{len(skipped)} skipped")
