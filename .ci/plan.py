"""What CI checks. Checks of one size start in the order given here, so long ones come first."""

import os
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/support"))
from schedule import CORES, ROOT, Check, from_json, tests_in  # noqa: E402

THREADED_PARTS = ["agent_daemon", "cli", "clock", "judge", "lab_run", "lanes", "ledger", "monitor",
                  "os", "reader", "server_daemon", "xdp"]
FUZZERS = sorted(file.stem for file in ROOT.glob("tests/fuzz/*.cc"))
# Any other check fails if it skips itself. tests/cases/play.py knows which cases may, and the stage
# `chrony` runs those two tests.
MAY_SKIP = ["cases/*", "*/Ntp.ChronyFollowsTheFeed", "*/Utc.ComesFromChronyd"]
REPORTS = ROOT / "build-ci/reports"


@dataclass
class Stage:
    name: str
    needs: list[str]  # stages of SETUP
    checks: Callable[[], list[Check]]  # called once those have run


def shell_function(stage: str, jobs: int, *arguments: str) -> list[str]:
    script = f'source .ci/packages.sh; source .ci/stages.sh; stage_{stage} "$@"'
    return ["env", f"CMAKE_BUILD_PARALLEL_LEVEL={jobs}",
            "bash", "-euo", "pipefail", "-c", script, stage, *arguments]


def build(name: str, *targets: str) -> Check:
    """On a large machine all start at once. Each has more jobs than its share of the cores, so that
    the long builds take over those of the short ones."""
    return Check(name, shell_function(name, max(2, CORES // 2), *targets), max(1, CORES // 8),
                 timeout_s=3600)


def script(name: str, needs: list[str], cores: int = 4, alone: bool = False) -> Stage:
    check = Check(name, shell_function(name, cores), cores, realtime=True, alone=alone,
                  timeout_s=1800)
    return Stage(name, ["build", *needs], lambda: [check])


def listed_by(*command: str) -> list[Check]:
    return from_json(subprocess.check_output(command, cwd=ROOT, text=True))


def lint() -> list[Check]:
    files = subprocess.check_output(
        ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.c", "*.cc"],
        cwd=ROOT, text=True).splitlines()
    return [Check("lint/all-but-clang-tidy", [".ci/lint", "--no-tidy"]),
            *(Check(f"lint/{file}", [".ci/lint", "--only-tidy", file]) for file in sorted(files))]


def upgrades() -> list[Check]:
    runs = {"stored": ["stored", "build"]}
    for old, level in (("0.5.0", "3"), ("0.4.0", "3"), ("0.4.0", "4")):
        runs[f"from-{old}-to-level-{level}"] = ["rolling", f"build-ci/{old}/build", "build", level]
    return [Check(f"upgrade/{name}", shell_function("upgrade", 4, *words), 4, realtime=True)
            for name, words in runs.items()]


def models() -> list[Check]:
    return [Check(f"model/{part}", ["spec/check", part], timeout_s=3600)
            for part in ("quorum", "sources", "eras", "credit", "tokens", "voters", "scope_eras",
                         "ties", "words", "rosters", "lemmas")]


def fuzz() -> list[Check]:
    return [Check(f"fuzz/{name}", ["env", "SEED=1", "BUILT=1", "tests/fuzz/run", "10", name])
            for name in FUZZERS]


def tests(stage: str, folder: str, parts: list[str] | None = None) -> list[Check]:
    return [replace(test, name=f"{stage}/{test.name}") for test in tests_in(ROOT / folder)
            if parts is None or is_of(test, parts)]


def is_of(test: Check, parts: list[str]) -> bool:
    return any(part in test.properties.get("LABELS", []) or test.name == f"{part}_test_NOT_BUILT"
               for part in parts)


def reports_of(name: str) -> Path:
    """Sanitizers add a process's number to it."""
    return REPORTS / name.replace("/", "-")[:200]


def sanitized(stage: str, parts: list[str] | None = None) -> list[Check]:
    checks = tests(stage, f"build-ci/{stage}", parts)
    for check in checks:
        options = f"log_path='{reports_of(check.name)}':print_stacktrace=1"
        check.timeout_s *= 4  # the longest simulations take 30 minutes under ASan
        check.command[:0] = ["env", *(f"{tool}SAN_OPTIONS={options}" for tool in ("A", "UB", "T"))]
    # Swarms and long cuts take minutes, so they start first.
    slow = re.compile("Swarm|Passes/.*(cut|split)")
    return sorted(checks, key=lambda check: not slow.search(check.name))


def cases() -> list[Check]:
    root = ["sudo"] if os.geteuid() != 0 else []
    return [replace(case, command=root + case.command, replay=case.replay and root + case.replay)
            for case in listed_by("tests/cases/run", "--list")]


SETUP = [
    Check("case_tools", shell_function("case_tools", 1), timeout_s=1800),
    build("build_asan"),
    build("build"),
    build("build_planted"),
    build("build_tsan", *(f"{part}_test" for part in THREADED_PARTS)),
    build("build_releases"),
    build("build_fuzz", *(f"fuzz_{name}" for name in FUZZERS)),
]

STAGES = [
    script("install", ["build_releases"]),
    script("kubernetes", ["case_tools"]),
    Stage("upgrade", ["build", "build_releases"], upgrades),
    script("prometheus", ["case_tools"]),
    script("chrony", ["case_tools"]),
    script("pages", []),
    script("xdp", []),
    script("demo", []),
    script("example", []),
    Stage("model", [], models),
    Stage("cases", ["build", "build_releases", "case_tools"], cases),
    Stage("planted", ["build_planted"], lambda: listed_by("tests/planted/run.py", "list")),
    Stage("asan", ["build_asan"], lambda: sanitized("asan")),
    Stage("tsan", ["build_tsan"], lambda: sanitized("tsan", THREADED_PARTS)),
    Stage("fuzz", ["build_fuzz"], fuzz),
    Stage("lint", ["build"], lint),
]

# A whole run leaves these to `./dev test`.
TEST = Stage("test", ["build"], lambda: tests("test", "build"))
