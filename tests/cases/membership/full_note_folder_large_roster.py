"""Right: a full note folder stops no server (C45).
Trigger: the note folders fill up, and then a change is made to a valid roster of over 64 KiB (496
floors between sites with long names). The control makes the same change while the folders have
room."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"}
    )
import itertools
import subprocess

from world import World, until, verdict

with World() as w:
    names = ["s1", "s2", "s3"]
    w.init({name: "a" for name in names})
    for name in names:
        (w.shm / name).mkdir()
        until(
            lambda: subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=1m", "none", w.shm / name]
            ).returncode
            == 0,
            1,
            "no tmpfs",
        )
    try:
        w.start(*names)
        w.healthy()
        for name in names if sys.argv[1:] != ["control"] else []:
            subprocess.run(["cp", "/dev/zero", w.shm / name / "filler"], stderr=subprocess.DEVNULL)
        sites = ["a"] + [f"{n:02d}" + "x" * 61 for n in range(31)]
        floors = [
            word for a, b in itertools.combinations(sites, 2) for word in ("--floor", f"{a},{b},1")
        ]
        done = w.admin("settings", "set", *floors, "--timeout", 5)
        ended = [name for name in names if w.procs[name].poll() is not None]
        for name in ended:
            print((w.dir / f"{name}.log").read_text().splitlines()[-1])
    finally:
        w.kill(*names)
        for name in names:
            subprocess.run(["umount", w.shm / name])
    verdict(ended, f"the change exits {done.returncode}; {len(ended)} of 3 servers have ended")
