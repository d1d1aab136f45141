#!/usr/bin/env python3
"""Builds a language's package as a user would, and tests or times it on a live cluster."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Iterator

ROOT = Path(__file__).resolve().parents[2]


@contextlib.contextmanager
def cluster(program: Path, folder: Path, options: list[str]) -> Iterator[dict[str, str]]:
    """Gives the environment variables by which tests find two of its hosts."""
    command = [str(program), "cluster", "up", f"--dir={folder}", "--servers=3", "--hosts=2"]
    with subprocess.Popen(command + options, stdout=subprocess.PIPE, text=True) as process:
        try:
            if not any(line.startswith("ready") for line in process.stdout or []):
                sys.exit("the cluster did not start")
            first, second = json.loads((folder / "cluster.json").read_text())["hosts"]
            yield {"SPANCLOCK_PAGE": first["page"], "OTHER_PAGE": second["page"],
                   "AGENT_CONFIG": first["argv"][first["argv"].index("--config") + 1]}
        finally:
            process.terminate()
    # The pages are in memory-backed storage, which outlives the cluster so that it can carry on.
    shutil.rmtree(Path(first["page"]).parent)


def install_python(scratch: Path) -> None:
    source = shutil.copytree(ROOT / "bindings/python", scratch / "source")  # pip builds in place
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-index",
                    "--no-build-isolation", "--root-user-action=ignore",
                    "--target", scratch / "packages", source], check=True)
    os.environ["PYTHONPATH"] = str(scratch / "packages")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("language", choices=["python", "go"])
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the CMake folder")
    parser.add_argument("--bench", action="store_true", help="time it, on the machine's clocks")
    args = parser.parse_args()
    build = args.build.resolve()
    os.environ.update(CPATH=str(ROOT / "include"), LIBRARY_PATH=str(build / "lib"),
                      LD_LIBRARY_PATH=str(build / "lib"), GOCACHE=str(build / "go-cache"))

    with tempfile.TemporaryDirectory() as scratch:
        if args.language == "python":
            install_python(Path(scratch))
            script = "bench/read/python_bench.py" if args.bench else "tests/bindings/python_test.py"
            command = [sys.executable, str(ROOT / script)]
        else:
            # Built first, so that the compiler doesn't starve the cluster.
            command = [f"{scratch}/test"]
            subprocess.run(["go", "test", "-c", "-o", *command], cwd=ROOT / "bindings/go",
                           check=True)
            command += ["-test.run=^$", "-test.bench=.", "-test.benchtime=4s"] if args.bench else []
        options = [] if args.bench else ["--drift-ppm", "100"]
        with cluster(build / "bin/spanclock", Path(scratch, "cluster"), options) as hosts:
            return subprocess.run(command, env=os.environ | hosts).returncode


if __name__ == "__main__":
    sys.exit(main())
