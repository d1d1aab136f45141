"""What CI checks. docs/internals/ci.md says why."""

import math
import os
import re
import subprocess
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache

import changes
import costs
from check import CORES, ROOT, Check, from_json
from ctests import tests_in

THREADED_PARTS = ["agent_daemon", "cli", "clock", "judge", "lab_run", "lanes", "ledger", "monitor",
                  "os", "reader", "server_daemon", "xdp"]
SIMULATED_PARTS = ["quorum", "sim", "steering"]  # their long tests run under UBSan
FUZZERS = sorted(file.stem for file in ROOT.glob("tests/fuzz/*.cc"))
# Any other check fails if it skips itself. tests/cases/play.py knows which cases may, and the stage
# `chrony` runs those two tests.
MAY_SKIP = ["cases/*", "*/Ntp.ChronyFollowsTheFeed", "*/Utc.ComesFromChronyd"]
REPORTS = ROOT / "build-ci/reports"
# ASan runs one in so many of the long tests. It leaves out those that would take it many minutes.
ASAN_SAMPLE = 10
ASAN_SAMPLE_MOST_CPU_S = 40  # in the release build
UNMEASURED_CPU_S = 30  # likewise, for a long test that tests/costs.tsv lacks
UNMEASURED_S = 300  # for any other check that may be slow, so that it starts early


@dataclass
class Extent:
    whole: bool  # whether `./dev test` follows, and all stages run
    release: bool
    changed: set[str] | None  # the only files to lint


@dataclass
class Stage:
    name: str
    needs: list[str]  # checks of `setup`
    checks: Callable[[], list[Check]]  # called once those have run
    is_due: Callable[[Check], bool] = lambda _: True  # any other runs only if a pattern names it


def shell_function(stage: str, jobs: int, *arguments: str) -> list[str]:
    script = f'source .ci/packages.sh; source .ci/stages.sh; stage_{stage} "$@"'
    return ["env", f"CMAKE_BUILD_PARALLEL_LEVEL={jobs}",
            "bash", "-euo", "pipefail", "-c", script, stage, *arguments]


def build(name: str, *targets: str) -> Check:
    """Two run at a time. Each has more jobs than its share of the cores, so that it can use the
    other's while that one configures or links."""
    return Check(name, shell_function(name, max(2, CORES * 3 // 4), *targets),
                 cores=max(1, (CORES - 1) // 2), expected_s=math.inf, timeout_s=3600)


def script(name: str, needs: list[str], cores: int = 4) -> Stage:
    check = Check(name, shell_function(name, cores), cores, realtime=True,
                  expected_s=UNMEASURED_S, timeout_s=1800)
    return Stage(name, ["build", *needs], lambda: [check])


def listed_by(*command: str) -> list[Check]:
    return from_json(subprocess.check_output(command, cwd=ROOT, text=True))


def last_release() -> str:
    """The static analyzer has seen all that is unchanged since this commit."""
    script = 'source .ci/stages.sh; printf "$last_releases_commit"'
    return subprocess.check_output(["bash", "-euc", script], cwd=ROOT, text=True)


def lint(extent: Extent) -> list[Check]:
    seen = set() if extent.release else changes.untouched_sources(
        changes.changed_since(last_release()), ROOT / "build")
    only = sorted(extent.changed or ())
    return [Check("lint/all-but-clang-tidy", [".ci/lint", "--no-tidy", *only],
                  expected_s=UNMEASURED_S, timeout_s=3600),
            *(Check(f"lint/{file}",
                    [".ci/lint", "--only-tidy", *["--no-analyzer"] * (file in seen), file])
              for file in changes.files("*.c", "*.cc"))]


def upgrades() -> list[Check]:
    runs = {"stored": ["stored", "build"]}
    for release, level in ("0.6.0", "3"), ("0.6.0", "4"), ("0.7.0", "5"):
        runs[f"at-level-{level}"] = ["rolling", f"build-ci/{release}/build", "build", level,
                                     "build-ci/0.4.0/build"]
    return [Check(f"upgrade/{name}", shell_function("upgrade", 4, *words), 4, realtime=True,
                  expected_s=UNMEASURED_S)
            for name, words in runs.items()]


def models() -> list[Check]:
    parts = re.findall(r"(?m)^check_(\w+)\(\)", (ROOT / "spec/check").read_text())
    return [Check(f"model/{part}", ["spec/check", part], expected_s=UNMEASURED_S, timeout_s=3600)
            for part in parts]


def fuzz() -> list[Check]:
    return [Check(f"fuzz/{name}", ["env", "SEED=1", "BUILT=1", "tests/fuzz/run", "10", name])
            for name in FUZZERS]


def release_cpu_s(test: Check) -> float:
    if cost := costs.table().get(f"test/{test.name.partition('/')[2]}"):
        return cost.cpu_s
    return UNMEASURED_CPU_S if is_long(test) else 0


def is_long(test: Check) -> bool:
    return "long" in test.labels


def is_long_simulation(test: Check) -> bool:
    return is_long(test) and is_of(test, SIMULATED_PARTS)


def is_of(test: Check, parts: list[str]) -> bool:
    return any(part in test.labels or test.name == f"{part}_test_NOT_BUILT" for part in parts)


def tests(stage: str, folder: str, parts: list[str] | None = None) -> list[Check]:
    checks = [replace(test, name=f"{stage}/{test.name}") for test in tests_in(ROOT / folder)
              if parts is None or is_of(test, parts)]
    return [check if check.realtime else
            replace(check, expected_s=release_cpu_s(check) * costs.SLOWDOWN.get(stage, 1))
            for check in checks]


def sanitized(stage: str, parts: list[str] | None = None) -> list[Check]:
    checks = tests(stage, f"build-ci/{stage}", parts)
    for check in checks:
        check.reports = str(REPORTS / check.name.replace("/", "-")[:200])
        options = f"log_path='{check.reports}':print_stacktrace=1"
        check.timeout_s *= 4  # the longest simulations take 30 minutes under ASan
        check.command[:0] = ["env", *(f"{tool}SAN_OPTIONS={options}" for tool in ("A", "UB", "T"))]
    return checks


@cache
def commit() -> str:
    return changes.git("rev-parse", "HEAD")[0]


def is_in_asans_sample(test: Check) -> bool:
    drawn = zlib.crc32(f"{commit()} {test.name}".encode()) % ASAN_SAMPLE == 0
    return drawn and release_cpu_s(test) <= ASAN_SAMPLE_MOST_CPU_S


def cases() -> list[Check]:
    root = ["sudo"] if os.geteuid() != 0 else []
    return [replace(case, command=root + case.command, replay=case.replay and root + case.replay)
            for case in listed_by("tests/cases/run", "--list")]


def setup() -> list[Check]:
    """In this order. The checks in real time take longest, so the builds for them come first."""
    return [
        Check("case_tools", shell_function("case_tools", 1), expected_s=math.inf, timeout_s=1800),
        build("build"),
        build("build_releases"),
        build("build_asan"),
        build("build_ubsan", *(f"{part}_test" for part in SIMULATED_PARTS)),
        build("build_planted"),
        build("build_tsan", *(f"{part}_test" for part in THREADED_PARTS)),
        build("build_fuzz", *(f"fuzz_{name}" for name in FUZZERS)),
    ]


def stages(extent: Extent) -> list[Stage]:
    def is_due_in_release_build(test: Check) -> bool:
        if not test.realtime and not is_long(test):
            return not extent.whole
        return extent.release or not is_long_simulation(test)

    def is_due_under_asan(test: Check) -> bool:
        return extent.release or not is_long_simulation(test) or is_in_asans_sample(test)

    return [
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
        Stage("test", ["build"], lambda: tests("test", "build"), is_due_in_release_build),
        Stage("ubsan", ["build_ubsan"], lambda: sanitized("ubsan", SIMULATED_PARTS),
              lambda test: is_long_simulation(test) or test.name.endswith("_NOT_BUILT")),
        Stage("asan", ["build_asan"], lambda: sanitized("asan"), is_due_under_asan),
        Stage("tsan", ["build_tsan"], lambda: sanitized("tsan", THREADED_PARTS)),
        Stage("fuzz", ["build_fuzz"], fuzz),
        Stage("lint", ["build"], lambda: lint(extent)),
    ]
