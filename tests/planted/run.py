#!/usr/bin/env python3
"""Proves that the tests can fail, by planting bugs in a copy of the tree.

tests/planted/PART.toml lists the bugs for src/LAYER/PART. docs/internals/ci.md says how to write
one.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import Iterator

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))
from check import LATE, ROOT, Check, to_json  # noqa: E402
from ctests import tests_in  # noqa: E402
from schedule import Schedule  # noqa: E402
from source_copy import copy_tree  # noqa: E402

SEEDS = 300
TRIES_IN_REAL_TIME = 20  # a test may need a race between threads to show a bug
TIMEOUT_S = 600
TIMED_OUT = 124  # timeout's exit status


@dataclass
class Bug:
    name: str
    part: str
    edits: list[tuple[str, str]]
    caught_by: list[str]


def listed_bugs() -> list[Bug]:
    return [Bug(name, file.stem, **fields) for file in sorted(ROOT.glob("tests/planted/*.toml"))
            for name, fields in tomllib.loads(file.read_text()).items()]


def pattern_of(code: str) -> "re.Pattern[str]":
    """Matches whole words, however the code is wrapped or spaced."""
    tokens = re.findall(r"\w+|\S", code)
    return re.compile(r"\s*".join(
        rf"\b{token}\b" if re.match(r"\w", token) else re.escape(token) for token in tokens))


def plant(bugs: list[Bug]) -> tuple[dict[Path, str], list[str]]:
    """The new text of each edited file, and what is wrong with the edits that don't apply."""
    sources = {file: file.read_text() for file in ROOT.glob("src/*/*/*")
               if file.suffix in (".h", ".cc")}
    problems = []
    changes = defaultdict(list)
    for bug in bugs:
        for old, new in bug.edits:
            found = [(file, match) for file, text in sources.items() if file.parent.name == bug.part
                     for match in pattern_of(old).finditer(text)]
            if len(found) != 1:
                problems.append(f"tests/planted/{bug.part}.toml: [{bug.name}] needs one match in "
                                f"{bug.part}, and has {len(found)}, of: {old}")
                continue
            file, match = found[0]
            text = Template(new).substitute(old=match[0], bug=f'::sc::planted("{bug.name}")')
            changes[file].append((*match.span(), text, bug.name))
    edited = {}
    for file, spans in changes.items():
        text = file.read_text()
        untouched = len(text)
        for start, end, new, name in sorted(spans, reverse=True):
            if end > untouched:
                problems.append(f"{file.relative_to(ROOT)}: [{name}] overlaps another edit")
            text, untouched = text[:start] + new + text[end:], start
        edited[file] = f'#include "../tests/planted/switch.h"\n#line 1\n{text}'
    return edited, problems


def unguarded(bugs: list[Bug]) -> Iterator[str]:
    """Every bug needs a command, and every regression a bug without which it would pass."""
    yield from (f"[{bug.name}] has nothing to catch it" for bug in bugs if not bug.caught_by)
    named = {ROOT / file for bug in bugs for command in bug.caught_by
             for file in re.findall(r"\S+\.toml", command)}
    yield from (f"{file.relative_to(ROOT)} is to catch a bug, but is gone"
                for file in sorted(named) if not file.exists())
    yield from (f"{file.relative_to(ROOT)} has no planted bug to catch"
                for file in sorted(set(ROOT.glob("tests/sim/regressions/*")) - named))


def build(folder: Path, edited: dict[Path, str], bugs: list[Bug]) -> None:
    copy_tree(folder / "source", edited)
    programs = {command.split()[0] for bug in bugs for command in bug.caught_by}
    subprocess.run(["cmake", "-S", folder / "source", "-B", folder / "build", "-G", "Ninja",
                    "--log-level=WARNING", "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-O1 -w",
                    "-DSPANCLOCK_PRECOMPILE=ON", "-DCMAKE_CXX_COMPILER_LAUNCHER="],
                   check=True)
    subprocess.run([ROOT / ".ci/unity.py", folder / "build", *sorted(programs)], check=True)


def variants(command: str, tries: int) -> list[str]:
    """Any change to the product changes what a seed plays, so no scenario relies on one seed."""
    seeds = range(1, SEEDS + 1)
    if command.startswith("spanclock-lab sim "):
        return [command, *(f"{command} --seed {seed}" for seed in seeds)]
    if swarm := re.fullmatch(r"(spanclock-lab swarm .*--seeds 1 --first) \d+", command):
        return [command, *(f"{swarm[1]} {seed}" for seed in seeds)]
    return [command] * tries


def run(folder: Path, bug: str, command: str) -> "subprocess.CompletedProcess[str]":
    start = time.monotonic()
    path = f"{folder}/build/bin:{folder}/build/tests:{os.environ['PATH']}"
    done = subprocess.run(
        ["timeout", str(TIMEOUT_S), "bash", "-c", command], cwd=ROOT, text=True, errors="replace",
        env={**os.environ, "PATH": path, "SPANCLOCK_BUG": bug, "GTEST_FAIL_FAST": "1"},
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if (seconds := time.monotonic() - start) > 5:
        print(f"slow ({seconds:.0f} s): SPANCLOCK_BUG={bug} {command}")
    return done


def trial(folder: Path, command: str, bugs: list[str], tries: int) -> int:
    """An exit status. Each variant that is tried must pass with no bug, and one fail with each."""
    for variant in variants(command, tries):
        if (clean := run(folder, "", variant)).returncode != 0:
            print(f"fails without any bug: {variant}\n{clean.stdout[-2000:]}")
            return LATE if clean.returncode == LATE else 1
        codes = {bug: run(folder, bug, variant).returncode for bug in bugs}
        if stuck := [bug for bug in bugs if codes[bug] == TIMED_OUT]:
            print(f"timed out with the bugs {stuck}: {variant}")
            return 1
        if not (bugs := [bug for bug in bugs if codes[bug] in (0, LATE)]):  # lateness is no catch
            return 0
    print(*(f"[{bug}] is not caught by: {command}" for bug in bugs), sep="\n")
    return 1


def bugs_by_command(bugs: list[Bug]) -> dict[str, list[str]]:
    to_catch = defaultdict(list)
    for bug in bugs:
        for command in bug.caught_by:
            to_catch[command].append(bug.name)
    return to_catch


def checks(folder: Path, bugs: list[Bug]) -> list[Check]:
    """One for each command, named after its first bug. The simulator's take longest."""
    tests = {Path(test.command[1]).name.removesuffix("_NOT_BUILT"): test  # after `env`
             for test in tests_in(folder / "build")}
    found = []
    for command, names in bugs_by_command(bugs).items():
        first = next(bug for bug in bugs if bug.name == names[0])
        simulated = command.startswith(("spanclock-lab sim ", "spanclock-lab swarm "))
        like = Check("", []) if simulated else tests[command.split()[0]]
        found.append(Check(
            f"planted/{first.part}/{first.name}/{first.caught_by.index(command) + 1}",
            [sys.executable, __file__, "try", *names, f"--folder={folder}", f"--command={command}",
             f"--tries={TRIES_IN_REAL_TIME if like.realtime else 1}"],
            cores=like.cores, realtime=like.realtime, expected_s=60 * simulated, timeout_s=1800))
    return found


def uncaught(folder: Path, bugs: list[Bug]) -> list[str]:
    return [f"{result.name}: {result.output}"
            for result in Schedule(folder / "logs").run(checks(folder, bugs))
            if result.verdict != "ok"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["check", "build", "catch", "list", "try"],
                        help="check that the edits apply; also build the copy; also run the tests; "
                        "describe those as JSON; or run one of them, on a copy that is built")
    parser.add_argument("bugs", nargs="*", help="bugs or parts to build for and catch, or else all")
    parser.add_argument("--folder", type=Path, default=ROOT / "build-ci/planted")
    parser.add_argument("--command", help="the one to try")
    parser.add_argument("--tries", type=int, default=1, help="how often, at most")
    args = parser.parse_args()
    folder = args.folder.resolve()
    if args.step == "try":
        return trial(folder, args.command, args.bugs, args.tries)

    bugs = listed_bugs()
    if unknown := set(args.bugs) - {name for bug in bugs for name in (bug.name, bug.part)}:
        parser.error(f"no such bug or part: {' '.join(sorted(unknown))}")
    chosen = [bug for bug in bugs if not args.bugs or {bug.name, bug.part} & set(args.bugs)]
    if args.step == "list":
        print(to_json(checks(folder, chosen)))
        return 0
    edited, problems = plant(bugs)
    problems += unguarded(bugs)
    if not problems and args.step != "check":
        build(folder, edited, chosen)
    if not problems and args.step == "catch":
        problems = uncaught(folder, chosen)
    verdict = "were caught" if args.step == "catch" else "apply"
    print("\n".join(problems) or f"All {len(chosen)} planted bugs {verdict}.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
