#!/usr/bin/env python3
"""Runs the checks of plan.py in rounds, keeps their results, and reports them. .ci/run calls it."""

import argparse
import csv
import glob
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from fnmatch import fnmatchcase
from pathlib import Path

import plan
import schedule
from schedule import Check, Result, log_of

LOGS = schedule.ROOT / "build-ci/logs"
ROUNDS = LOGS / "rounds"
FAILED = LOGS / "failed"  # the checks that have not passed since they failed
PROGRESS = re.compile(r"\[\d+/\d+\] ")  # ninja's
LINES_OF_FAILURES = 200  # for all together, so that the end of the output can show them


def lines_of(file: Path) -> list[str]:
    return file.read_text().splitlines() if file.exists() else []


def note_failures(failed: set[str], settled: set[str]) -> None:
    names = (set(lines_of(FAILED)) - settled) | failed
    FAILED.write_text("".join(f"{name}\n" for name in sorted(names)))


def save(results: list[Result], times: Path) -> None:
    with times.open("a") as file:
        for result in results:
            if result.verdict == "skipped" and not any(
                    matches(result.name, pattern) for pattern in plan.MAY_SKIP):
                result.verdict = "FAILED"
                result.output += "\nIt skipped itself, and so checked nothing."
            print(result.name, result.verdict, f"{result.wall_s:.2f}", f"{result.cpu_s:.2f}",
                  sep="\t", file=file)
            log_of(result.name, LOGS).write_text(f"{result.output}\n")
    note_failures({result.name for result in results if result.verdict == "FAILED"},
                  settled={result.name for result in results})


def add_sanitizer_reports(result: Result) -> None:
    """A report from any process fails the test, even from a daemon whose death the test took in
    its stride."""
    for report in plan.REPORTS.glob(f"{glob.escape(plan.reports_of(result.name).name)}.[0-9]*"):
        result.verdict = "FAILED"
        result.output += "\n" + report.read_text(errors="replace").partition("Shadow bytes")[0]


def run_round(title: str, checks: list[Check], times: Path) -> None:
    if not checks:
        return
    print(f"== {title}: {len(checks)} checks", flush=True)
    start = time.monotonic()
    results = schedule.run(checks, LOGS, deadline=int(os.environ["CI_DEADLINE"]))
    for result in results:
        add_sanitizer_reports(result)
    save(results, times)
    with ROUNDS.open("a") as rounds:
        print(f"{title} {time.monotonic() - start:.0f} s", file=rounds)


def run_tests(checks: list[Check], times: Path) -> None:
    """Nothing that runs in real time shares the machine with work that keeps all cores busy."""
    run_round("realtime", [check for check in checks if check.realtime], times)
    run_round("pure", [check for check in checks if not check.realtime], times)


def matches(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern) or fnmatchcase(name, f"{pattern}/*")


def chosen(stages: list[plan.Stage], patterns: list[str], times: Path) -> list[Check]:
    """A pattern that matches nothing counts as a failure, which --failed doesn't try again."""
    checks = []
    for stage in stages:
        try:
            listed = stage.checks()
        except subprocess.CalledProcessError as error:
            save([Result(stage.name, "FAILED", output=f"Can't list its checks: {error}")], times)
            continue
        note_failures(set(), settled={stage.name} - {check.name for check in listed})
        wanted = [pattern for pattern in patterns if pattern.partition("/")[0] == stage.name]
        found = [check for check in listed if any(matches(check.name, p) for p in wanted)]
        idle = {p for p in wanted if not any(matches(check.name, p) for check in found)}
        save([Result(name, "FAILED", output="No check has this name.") for name in idle], times)
        note_failures(set(), settled=idle)
        checks += found
    return checks


def run(patterns: list[str], times: Path) -> None:
    named = {pattern.partition("/")[0] for pattern in patterns}
    stages = [stage for stage in [*plan.STAGES, plan.TEST] if stage.name in named]
    named.update(*(stage.needs for stage in stages))
    shutil.rmtree(plan.REPORTS, ignore_errors=True)
    plan.REPORTS.mkdir(parents=True)
    LOGS.mkdir(parents=True, exist_ok=True)
    for file in (times, ROUNDS):
        file.write_text("")
    first = chosen([stage for stage in stages if not stage.needs], patterns, times)
    run_round("builds", first + [check for check in plan.SETUP if check.name in named], times)
    run_tests(chosen([stage for stage in stages if stage.needs], patterns, times), times)


def add_tests(times: Path) -> None:
    """Takes the results of `./dev test`. If that couldn't build, whatever did build is tested."""
    results = list(schedule.read_junit(LOGS / "test.xml").values())
    for result in results:
        result.name = f"test/{result.name}"
    save(results or [Result("test", "FAILED", output="./dev test ran no test.")], times)
    if not results:
        run_tests(plan.TEST.checks(), times)


def print_stages(results: list[Result]) -> None:
    stages = defaultdict(list)
    for result in results:
        stages[result.name.partition("/")[0]].append(result)
    print(f"\n{'stage':16}{'checks':>7}{'failed':>7}{'sum of s':>10}{'CPU s':>8}{'longest s':>11}")
    for stage, its in stages.items():
        cpu = f"{sum(each.cpu_s for each in its):.0f}" if any(each.cpu_s for each in its) else "-"
        print(f"{stage:16}{len(its):7}{sum(each.verdict == 'FAILED' for each in its):7}"
              f"{sum(each.wall_s for each in its):10.0f}{cpu:>8}"
              f"{max(each.wall_s for each in its):11.0f}")
    print(f"Rounds: {', '.join(lines_of(ROUNDS))}.")


def report(times: Path) -> int:
    results = [Result(name, verdict, float(wall), float(cpu))
               for name, verdict, wall, cpu in csv.reader(lines_of(times), "excel-tab")]
    failed = [result.name for result in results if result.verdict == "FAILED"]
    for name in failed[:LINES_OF_FAILURES // 8]:
        lines = [line[:300] for line in lines_of(log_of(name, LOGS))
                 if not PROGRESS.match(line)]
        print(f"-- {name}", *lines[-max(7, min(60, LINES_OF_FAILURES // len(failed))):], sep="\n")
    print_stages(results)
    if again := [r.name for r in results if schedule.REPLAYED in log_of(r.name, LOGS).read_text()]:
        print("Set no scene beside others, and were played again:", *again, sep="\n  ")
    if idle := [result.name for result in results if result.verdict == "skipped"]:
        print("Skipped, and so checked nothing:", *idle, sep="\n  ")
    if failed:
        print("Failed:", *failed[:100], sep="\n  ")
        print("The logs are in build-ci/logs. `.ci/run --failed` runs just these again.")
    counts = Counter(result.verdict for result in results)
    print(f"{counts['ok']} passed, {len(failed)} failed, {counts['skipped']} skipped")
    return 1 if failed else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("step", choices=["validate", "run", "add-tests", "report"],
                        help=argparse.SUPPRESS)
    parser.add_argument("patterns", nargs="*", help="STAGE, or STAGE/PATTERN [all]")
    parser.add_argument("--failed", action="store_true", help="those that have failed")
    options = parser.parse_intermixed_args()
    whole = not options.patterns and not options.failed
    times = LOGS / ("times.tsv" if whole else "times-of-rerun.tsv")
    stages = [check.name for check in plan.SETUP] + [stage.name for stage in plan.STAGES]
    patterns = stages if whole else options.patterns + lines_of(FAILED) * options.failed
    if options.step == "validate":
        if unknown := {p.partition("/")[0] for p in patterns} - {*stages, plan.TEST.name}:
            parser.error(f"no stage is called {unknown.pop()}. There are: {' '.join(stages)} test")
        if not patterns:
            parser.error("no check has failed")
    elif options.step == "run":
        if whole:
            shutil.rmtree(LOGS, ignore_errors=True)
        run(patterns, times)
    elif options.step == "add-tests":
        add_tests(times)
    return report(times) if options.step == "report" else 0


if __name__ == "__main__":
    sys.exit(main())
