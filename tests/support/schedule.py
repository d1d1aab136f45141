"""Hands commands to ctest, which shares the cores among them, and reads back how each ended."""

import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
CORES = len(os.sched_getaffinity(0))
SLOTS = 2  # for each core, because ctest counts only whole ones
# Runs a check with its output and CPU time in a log. Given a pipe, ctest would wait for any daemon
# that the check left behind. It still reads the log's end, for signs of a skipped test.
LOGGED = r"""TIMEFORMAT=$'\n%U+%S CPU s'
{ time "$@"; } >"$0" 2>&1; status=$?; tail -n 100 "$0"; exit $status"""
REPLAYED = "\n-- That try was skipped. Played again, alone:\n"
CPU_LINE = re.compile(r"\n([\d.]+)\+([\d.]+) CPU s\n")


@dataclass
class Check:
    name: str  # STAGE, or STAGE/...
    command: list[str]
    cores: float = 1  # how many to keep free for it, in halves
    realtime: bool = False  # whether a busy machine could change its verdict
    alone: bool = False
    timeout_s: int = 900
    # What to run once the machine is quiet, if `command` skips itself.
    replay: list[str] = field(default_factory=list)
    properties: dict[str, Any] = field(default_factory=dict)  # any more of ctest's

    @property
    def stage(self) -> str:
        return self.name.partition("/")[0]


@dataclass
class Result:
    name: str
    verdict: str  # ok, skipped or FAILED
    wall_s: float = 0
    cpu_s: float = 0
    output: str = ""

    @property
    def replayed(self) -> bool:
        return REPLAYED in self.output


def to_json(checks: Sequence[Check]) -> str:
    return json.dumps([asdict(check) for check in checks], indent=1)


def from_json(text: str) -> list[Check]:
    return [Check(**fields) for fields in json.loads(text)]


def tests_in(build: Path) -> list[Check]:
    """The tests that CMake knows in a build folder."""
    listing = subprocess.check_output(["ctest", "--test-dir", build, "--show-only=json-v1"])
    checks = []
    for test in json.loads(listing)["tests"]:
        given = {item["name"]: item["value"] for item in test.get("properties", [])}
        checks.append(Check(
            test["name"], test.get("command", [test["name"]]),
            cores=given.pop("PROCESSORS", 1), realtime="pure" not in given.get("LABELS", []),
            alone=given.pop("RUN_SERIAL", False), properties=given))
    return checks


def quoted(value: Any) -> str:
    text = ";".join(value) if isinstance(value, list) else str(value)
    return f"[=====[{text}]=====]"


def log_of(name: str, folder: Path) -> Path:
    log = folder.resolve() / f"{name}.log"
    log.parent.mkdir(parents=True, exist_ok=True)
    return log


def as_cmake(check: Check, cost: int, log: Path) -> str:
    properties = {"WORKING_DIRECTORY": ROOT, "TIMEOUT": check.timeout_s, **check.properties,
                  "LABELS": check.stage, "COST": cost, "PROCESSORS": round(check.cores * SLOTS),
                  "RUN_SERIAL": check.alone}
    pairs = " ".join(f"{key} {quoted(value)}" for key, value in properties.items())
    words = [check.name, "bash", "-c", LOGGED, log, *check.command]
    return (f"add_test({' '.join(map(quoted, words))})\n"
            f"set_tests_properties({quoted(check.name)} PROPERTIES {pairs})\n")


def read_junit(file: Path) -> dict[str, Result]:
    results = {}
    for case in ElementTree.parse(file).iter("testcase") if file.exists() else ():
        # ctest also calls a test skipped if it couldn't start it.
        excuse = next((tag.get("message", "") for tag in case.iter("skipped")), "")
        skipped = case.get("status") == "disabled" or excuse.startswith("SKIP_")
        verdict = "ok" if case.get("status") == "run" else "skipped" if skipped else "FAILED"
        name = case.attrib["name"]
        results[name] = Result(name, verdict, float(case.get("time", 0)),
                               output=case.findtext("system-out", ""))
    return results


def with_log(result: Result, log: Path) -> Result:
    output = log.read_text(errors="replace") if log.exists() else ""
    if cpu := CPU_LINE.search(output):
        return replace(result, cpu_s=sum(map(float, cpu.groups())),
                       output=CPU_LINE.sub("", output).strip())
    return replace(result, output=f"{output}\nIt was ended after {result.wall_s:.0f} s.")


def run_ctest(checks: Sequence[Check], folder: Path, cores: int,
              deadline: int) -> dict[str, Result]:
    if not checks or time.time() + 5 > deadline:  # ctest takes a past time for tomorrow's
        return {}
    # Given its record of past failures, ctest would start those first, whatever their cost.
    with tempfile.TemporaryDirectory() as plan:
        junit = Path(plan, "results.xml")
        # It fills any slot that comes free, so a large check starts before the small, or after all.
        in_order = sorted(checks, key=lambda check: (check.alone, -check.cores))
        Path(plan, "CTestTestfile.cmake").write_text("".join(
            as_cmake(check, len(checks) - place, log_of(check.name, folder))
            for place, check in enumerate(in_order)))
        subprocess.run(["ctest", "--parallel", str(cores * SLOTS), "--output-junit", junit,
                        "--stop-time", time.strftime("%T", time.localtime(deadline))],
                       cwd=plan, stdin=subprocess.DEVNULL)
        return {name: with_log(result, log_of(name, folder))
                for name, result in read_junit(junit).items()}


def run(checks: Sequence[Check], folder: Path, cores: int = CORES,
        deadline: int = 0) -> list[Result]:
    """Starts the largest checks first, and equals in their order, with logs in `folder`. One with
    no result by the deadline, a Unix time, has failed."""
    deadline = deadline or int(time.time()) + 12 * 3600
    results = run_ctest(checks, folder, cores, deadline)
    replays = [replace(check, command=check.replay, alone=True) for check in checks if check.replay
               and check.name in results and results[check.name].verdict == "skipped"]
    first_tries = {replay.name: results.pop(replay.name) for replay in replays}
    for name, result in run_ctest(replays, folder, cores, deadline).items():
        results[name] = replace(result, output=first_tries[name].output + REPLAYED + result.output)
    return [results.get(check.name, Result(check.name, "FAILED", output="It never ran."))
            for check in checks]
