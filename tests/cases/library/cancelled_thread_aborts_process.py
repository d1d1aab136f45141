"""Right: the C library never ends the caller's process (L13; spanclock.h: a C interface that
threads may share).
Trigger: a C program stops a worker that makes remote reads with pthread_cancel (the default,
deferred kind). Now and then the whole process aborts in std::terminate. `control`: the worker is
stopped by a flag."""
import signal
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

with cluster() as (folder, nodes):
    lib = Path("build/lib").resolve()
    if subprocess.run(
        [
            "cc",
            "-O2",
            "-pthread",
            "-Iinclude",
            Path(__file__).with_suffix(".c"),
            f"-L{lib}",
            f"-Wl,-rpath,{lib}",
            "-lspanclock",
            "-o",
            folder / "case",
        ]
    ).returncode:
        sys.exit(2)
    runs = [
        subprocess.run(
            [folder / "case", folder / "c/hosts/a/agent.toml", *sys.argv[1:]],
            capture_output=True,
            text=True,
            timeout=50,
        )
        for _ in range(5)
    ]
    if any(run.returncode == 2 for run in runs):
        sys.exit(2)
    dead = [run for run in runs if run.returncode]
    verdict(
        dead,
        f"{len(dead)} of 5 programs died"
        + "".join(
            f"; {signal.Signals(-run.returncode).name} at stop"
            f" {len(run.stdout)} ({run.stderr.strip()})"
            for run in dead
        ),
    )
