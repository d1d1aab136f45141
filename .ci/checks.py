#!/usr/bin/env python3
"""Runs the checks of plan.py, each stage as soon as its builds are done. .ci/run calls it."""

import argparse
import os
import shutil
import signal
import sys
from fnmatch import fnmatchcase
from pathlib import Path
from subprocess import CalledProcessError

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/support"))
import changes  # noqa: E402
import costs  # noqa: E402
import plan  # noqa: E402
import report  # noqa: E402
from check import Check, Result  # noqa: E402
from ctests import read_junit  # noqa: E402
from report import LOGS, lines_of  # noqa: E402
from schedule import Schedule, log_of  # noqa: E402

FAILED = LOGS / "failed"  # the checks that have not passed since they failed


def matches(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern) or fnmatchcase(name, f"{pattern}/*")


class Run:
    def __init__(self, stages: list[plan.Stage], patterns: list[str], times: Path) -> None:
        self.patterns, self.times = patterns, times
        self.named = {pattern.partition("/")[0] for pattern in patterns}
        self.unlisted = [stage for stage in stages if stage.name in self.named]
        self.named.update(*(stage.needs for stage in self.unlisted))
        self.built: set[str] = set()
        self.failed = set(lines_of(FAILED))

    def note_failures(self, settled: set[str], failed: set[str]) -> None:
        if (names := (self.failed - settled) | failed) != self.failed:
            self.failed = names
            FAILED.write_text("".join(f"{name}\n" for name in sorted(names)))

    def save(self, result: Result) -> None:
        if result.verdict == "skipped" and not any(
                matches(result.name, pattern) for pattern in plan.MAY_SKIP):
            result.verdict = "FAILED"
            result.output += "\nIt skipped itself, and so checked nothing."
        log_of(result.name, LOGS).write_text(f"{result.output}\n")
        report.append(result, self.times)
        self.note_failures({result.name}, {result.name} if result.failed else set())
        if result.failed:
            print(f"{result.verdict}: {result.name}", flush=True)

    def chosen(self, stage: plan.Stage) -> list[Check]:
        """A pattern that matches nothing counts as a failure, which --failed doesn't try again."""
        try:
            listed = stage.checks()
        except CalledProcessError as error:
            self.save(Result(stage.name, "FAILED", output=f"Can't list its checks: {error}"))
            return []
        self.note_failures({stage.name} - {check.name for check in listed}, set())
        found: dict[str, Check] = {}
        for pattern in (each for each in self.patterns if each.partition("/")[0] == stage.name):
            its = [check for check in listed if matches(check.name, pattern)]
            if pattern == stage.name:
                its = [check for check in its if stage.is_due(check)]
            if not its:
                self.save(Result(pattern, "FAILED", output="No check has this name."))
                self.note_failures({pattern}, set())
            found |= {check.name: costs.as_measured(check) for check in its}
        return list(found.values())

    def newly_ready(self) -> list[Check]:
        """A failed build counts as done, so that it hides no other failure."""
        ready = [stage for stage in self.unlisted if self.built.issuperset(stage.needs)]
        self.unlisted = [stage for stage in self.unlisted if stage not in ready]
        return [check for stage in ready for check in self.chosen(stage)]

    def after(self, result: Result) -> list[Check]:
        self.save(result)
        self.built.add(result.name)
        return self.newly_ready()

    def play(self) -> None:
        shutil.rmtree(plan.REPORTS, ignore_errors=True)
        plan.REPORTS.mkdir(parents=True)
        LOGS.mkdir(parents=True, exist_ok=True)
        self.times.write_text("")
        builds = [check for check in plan.setup() if check.name in self.named]
        schedule = Schedule(LOGS, deadline=int(os.environ["CI_DEADLINE"]))
        try:
            schedule.run(builds + self.newly_ready(), then=self.after)
        except BaseException as error:  # so that the report can't look like a whole run's
            report.append(Result("unfinished", "FAILED"), self.times)
            log_of("unfinished", LOGS).write_text(f"The run ended early: {error!r}\n")
            raise

    def add_tests(self, junit: Path) -> None:
        """Takes the results of `./dev test`, which ran after all else."""
        start_s = max((each.start_s + each.wall_s for each in report.read(self.times)), default=0)
        results = read_junit(junit) or [Result("quick", "FAILED", output="./dev test ran no test.")]
        for result in results:
            result.name, result.start_s = f"test/{result.name}", start_s
            self.save(result)
        junit.unlink(missing_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("step", choices=["validate", "run", "add-tests", "report"],
                        help=argparse.SUPPRESS)
    parser.add_argument("patterns", nargs="*", help="STAGE, or STAGE/PATTERN [all]")
    parser.add_argument("--failed", action="store_true", help="those that have failed")
    parser.add_argument("--changed", action="store_true",
                        help="the quick tests, and the lint, cases and scenarios that have changed")
    parser.add_argument("--release", action="store_true",
                        help="run every test under ASan, and the static analyzer on every file")
    options = parser.parse_intermixed_args()
    whole = not (options.patterns or options.failed or options.changed)
    times = LOGS / ("times.tsv" if whole else "times-of-rerun.tsv")
    changed = changes.changed_since(changes.start_of_branch()) if options.changed else None
    stages = plan.stages(plan.Extent(whole=whole, release=options.release, changed=changed))
    names = [check.name for check in plan.setup()] + [stage.name for stage in stages]
    patterns = names if whole else options.patterns + lines_of(FAILED) * options.failed
    patterns += changes.patterns_for(changed) if changed is not None else []
    if options.step == "validate":
        if unknown := {pattern.partition("/")[0] for pattern in patterns} - set(names):
            parser.error(f"no stage is called {unknown.pop()}. There are: {' '.join(names)}")
        if not patterns:
            parser.error("no check has failed")
    elif options.step == "run":
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the checks end too
        if whole:
            shutil.rmtree(LOGS, ignore_errors=True)
        Run(stages, patterns, times).play()
    elif options.step == "add-tests":
        Run(stages, patterns, times).add_tests(LOGS / "test.xml")
    else:
        results = report.read(times)
        report.print_report(results, began=int(os.environ["CI_START"]))
        return any(result.failed for result in results)
    return 0


if __name__ == "__main__":
    sys.exit(main())
