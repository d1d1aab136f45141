#!/usr/bin/env python3
"""Proves that the tests can fail: each planted bug must be caught by the command listed for it.

Each line of tests/planted/*.txt has a bug's name and then a command. The command runs under bash
from the repository's root, with $BUILD set to a build that has SPANCLOCK_PLANTED_BUGS on.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, Optional

ROOT = Path(__file__).resolve().parents[2]
TIMEOUT_S = 600
TIMED_OUT = 124


def listed_bugs() -> list[tuple[str, str]]:
    lines = [line.strip() for file in sorted(ROOT.glob("tests/planted/*.txt"))
             for line in file.read_text().splitlines()]
    pairs = [line.split(maxsplit=1) for line in lines if line and not line.startswith("#")]
    return [(bug, command) for bug, command in pairs]


def bugs_in_source() -> set[str]:
    return {bug for folder in ("src", "lab", "include") for file in (ROOT / folder).rglob("*")
            if file.suffix in (".h", ".cc")
            for bug in re.findall(r'\bplanted\(\s*"([^"]+)"', file.read_text())}


def run(command: str, build: Path, bug: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(
        ["timeout", str(TIMEOUT_S), "bash", "-c", command], cwd=ROOT, text=True, errors="replace",
        env={**os.environ, "BUILD": str(build), "SPANCLOCK_BUG": bug},
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def trial(command: str, build: Path, bug: str) -> Optional[str]:
    """What is wrong, if anything. With no bug, the command must pass."""
    start = time.monotonic()
    done = run(command, build, bug)
    if done.returncode == TIMED_OUT:
        return f"timed out with the bug '{bug}': {command}"
    if not bug and done.returncode != 0:
        return f"fails without any bug: {command}\n{done.stdout[-2000:]}"
    if bug and done.returncode == 0:
        return f"{bug} is not caught by: {command}"
    if (seconds := time.monotonic() - start) > 5:
        print(f"slow ({seconds:.0f} s): SPANCLOCK_BUG={bug} {command}")
    return None


def release_problems(release: Path) -> Iterator[str]:
    files = [*release.glob("bin/spanclock*"), *release.glob("lib/libspanclock.so")]
    if not files:
        yield f"{release} has no programs"
    yield from (f"{file} holds planted bugs" for file in files
                if b"SPANCLOCK_BUG" in file.read_bytes())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--release", type=Path, help="a build that must hold no planted bug")
    args = parser.parse_args()

    listed = listed_bugs()
    names, planted = {bug for bug, _ in listed}, bugs_in_source()
    problems = [f"{bug} is planted, but has no command" for bug in sorted(planted - names)]
    problems += [f"{bug} has a command, but is not planted" for bug in sorted(names - planted)]
    if args.release:
        problems += release_problems(args.release)

    trials = sorted({("", command) for _, command in listed}) + listed
    with ThreadPoolExecutor((len(os.sched_getaffinity(0)) + 3) // 4) as pool:
        outcomes = pool.map(lambda t: trial(t[1], args.build.resolve(), t[0]), trials)
        problems += filter(None, outcomes)
    print("\n".join(problems) or f"All {len(names)} planted bugs were caught.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
