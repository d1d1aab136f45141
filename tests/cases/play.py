#!/usr/bin/env python3
"""Plays one case on the programs in build/, and fails unless it ends as open.toml expects."""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from check import LATE, SKIP  # noqa: E402

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
RUNNERS = {
    ".py": ["/usr/bin/python3"],  # which has Debian's psycopg
    ".sh": ["bash"],
    ".toml": ["build/bin/spanclock-lab", "sim", "--quiet"],
}
OUTCOMES = {0: "right", 1: "wrong", 2: "no scene", LATE: "late or wide"}
LAB_OUTCOMES = OUTCOMES | {3: "wrong", 4: "wrong"}  # lab/judge/severity.h
TIMEOUT_S = 400
# Two play four hours as fast as the machine can, and one compiles the library. Each has passed
# TIMEOUT_S on a busy machine.
LONG_CASES = {
    "pip_from_a_checkout_keeps_the_old_library",
    "slew_keeps_pulses_numbered",
    "wide_reference_numbers_its_own_pulses",
}
# These saturate cores on purpose, so they would starve other cases, and be starved by them.
# Whether the flood is strong enough to set their scene depends on the machine.
FLOODS = {"flood_onset", "flood_past_five_ms"}
OPEN = tomllib.loads((HERE / "open.toml").read_text())
MEANT = tomllib.loads((HERE / "meant.toml").read_text())


def environment() -> dict[str, str]:
    tools = ROOT / os.environ.get("CASE_TOOLS", "build-ci/tools")
    places = {
        "CHRONYD": "usr/sbin/chronyd",
        "PROMETHEUS": "usr/bin/prometheus",
        "PROMTOOL": "usr/bin/promtool",
        "GUEST_ROOT": "guest",
        "GVISOR": "usr/bin/runsc",
        "HELM": "kubernetes/bin/helm",
        "JAVA_HOME": "jdk21/lib/jvm",
        "OLD_PG_CONFIG": "old-postgres/bin/pg_config",
        "PYTHON312": "python312/bin/python3.12",
        "PYTHON39": "python39/bin/python3.9",
        "LAST_RELEASE": "../0.6.0",  # the last before feature level 5
        "RELEASE_0_7_0": "../0.7.0",
        "RELEASE_0_4_0": "../0.4.0",
    }
    return {
        **os.environ,
        **{name: os.path.normpath(tools / place) for name, place in places.items()},
        "PATH": f"{os.environ['PATH']}:{tools}/kubernetes/bin",
        "PYTHONPATH": str(HERE / "kit"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }


def timeout_s(case: Path) -> int:
    """A scenario runs only on cores that are idle, so it may have to wait for them."""
    return 3 * TIMEOUT_S if case.stem in LONG_CASES or case.suffix == ".toml" else TIMEOUT_S


def expected(case: Path, control: bool) -> set[str]:
    if not control and case.stem in OPEN["always"]:
        return {"wrong"}
    if not control and case.stem in OPEN["sometimes"]:
        return {"wrong", "right"}
    return {"right"}


def is_known_failure(case: Path, output: str) -> bool:
    """Whether an open case went wrong in the way that open.toml names, and in no other."""
    first, *others = (OPEN["always"] | OPEN["sometimes"])[case.stem]
    scenario = case.suffix == ".toml"
    complaints = re.findall(r"(?m)^FAILED: (.*)", output) if scenario else output.splitlines()[-1:]
    return any(re.search(first, line) for line in complaints) and all(
        any(re.search(known, line) for known in (first, *others)) for line in complaints
    )


def unmeant(case: Path, output: str) -> set[str]:
    """The kinds of trouble that kit/verdicts.py saw, and that the case's scene doesn't mean."""
    seen = re.findall(r"(?m)^SEEN (\w+):", output)
    return {kind for kind in seen if case.stem not in MEANT[kind]}


def play(case: Path, control: bool) -> tuple[str, str]:
    """Gives the outcome, and all that the case printed."""
    limit = ["timeout", "--kill-after=5", str(timeout_s(case))]  # a sandbox ignores SIGTERM
    ends_with_us = ["setpriv", "--pdeathsig", "TERM"]
    done = subprocess.run(
        [*ends_with_us, *limit, *RUNNERS[case.suffix], str(case), *["control"] * control],
        cwd=ROOT,
        env=environment(),
        text=True,
        errors="replace",
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    raised = done.returncode == 1 and "Traceback (most recent call last)" in done.stdout
    outcomes = LAB_OUTCOMES if case.suffix == ".toml" else OUTCOMES
    return "error" if raised else outcomes.get(done.returncode, "error"), done.stdout.strip()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=Path)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--alone", action="store_true", help="nothing else is running")
    options = parser.parse_args()
    case = options.case.resolve()
    outcome, output = play(case, options.control)
    wanted = expected(case, options.control)
    if outcome in ("wrong", "late or wide") and "wrong" in wanted:
        if is_known_failure(case, output):
            outcome = "wrong"
        elif outcome == "wrong":
            outcome = "wrong in a way that open.toml doesn't name"
    if trouble := unmeant(case, output):
        outcome = f"with {' and '.join(sorted(trouble))}, which meant.toml doesn't list"
    print(f"{output}\nEnded {outcome}, and must end {' or '.join(sorted(wanted))}")
    may_set_no_scene = not options.control and case.stem in {*FLOODS, *OPEN["sometimes"]}
    if outcome == "no scene" and (may_set_no_scene or not options.alone):
        return SKIP
    return 0 if outcome in wanted else LATE if outcome == "late or wide" else 1


if __name__ == "__main__":
    sys.exit(main())
