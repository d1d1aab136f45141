#!/usr/bin/env python3
"""Builds a configured CMake folder with several sources to a compilation, which then share the work
of their headers and templates. journal/unity-builds.md has the gain."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

MODULE = Path(__file__).resolve().with_suffix(".cmake")
# In ninja's words or the linker's, which takes all of a group or none.
FAILED_GROUP = re.compile(r"^(?:FAILED|\S*\bld): .*\bunity_(\w+)_\d+_cxx")


def build(folder: str, targets: list[str], no_unity: set[str]) -> tuple[int, set[str]]:
    """The exit status, and the targets in which a group failed. It goes on after an error."""
    subprocess.run(["cmake", folder, "--log-level=WARNING", f"-DCMAKE_PROJECT_INCLUDE={MODULE}",
                    f"-DSPANCLOCK_NO_UNITY={';'.join(sorted(no_unity))}"], check=True)
    failed = set()
    command = ["cmake", "--build", folder, "--target", *(targets or ["all"]), "--", "-k", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as ninja:
        for line in ninja.stdout or ():
            print(line, end="", flush=True)
            failed.update(FAILED_GROUP.findall(line))
    return ninja.returncode, failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("targets", nargs="*")
    options = parser.parse_args()
    no_unity: set[str] = set()
    while True:  # sources that are each right may still clash, and one failure may hide another
        status, failed = build(options.folder, options.targets, no_unity)
        if failed <= no_unity:
            return status
        no_unity |= failed
        print(f"Building again, a source at a time: {' '.join(sorted(failed))}", flush=True)


if __name__ == "__main__":
    sys.exit(main())
