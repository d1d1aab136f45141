#!/usr/bin/env python3
"""Prints the rate and the lag of the stream example, on a local cluster."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests"))
from bindings.run import cluster  # type: ignore[import]  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the CMake folder")
    parser.add_argument("--writers", default="1000")
    parser.add_argument("--rate", default="3000000", help="events a second, in all")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    build = args.build.resolve()
    cores = str(len(os.sched_getaffinity(0)))
    print("| writers | events a second | commit wait, ms | lag: median | p99 | most "
          "| stamped again |\n" + "| --- " * 7 + "|", flush=True)
    with (tempfile.TemporaryDirectory() as folder,
          cluster(build / "bin/spanclock", Path(folder, "cluster"), []) as hosts):
        for _ in range(args.runs):
            subprocess.run(["prlimit", "--nofile=4096", build / "bench/stream_bench", args.writers,
                            args.rate, cores], env=os.environ | hosts, check=True)


if __name__ == "__main__":
    main()
