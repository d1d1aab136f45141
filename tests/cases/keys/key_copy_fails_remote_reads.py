"""Right: a rotation causes no outage (S9); remote reads load the key again when its file changes
(docs/api.md).
Trigger: each step's host.keys is copied over the old one with `cp`, as in the manual, while a
program reads. The control renames it into place."""
import collections
import ctypes
import os
import shutil
import subprocess
import sys
import threading
import time

from world import LIB, World, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    source, machine = w.dir / "prod/hosts/east", w.dir / "machine"
    shutil.copytree(source, machine, ignore=shutil.ignore_patterns("*.new"))
    handle, codes, over = ctypes.c_void_p(), collections.Counter(), []
    assert (
        LIB.spanclock_remote_open(
            str(machine / "agent.toml").encode(), ctypes.byref(handle), None, ctypes.c_uint64(0)
        )
        == 0
    )

    def read():
        span = (ctypes.c_int64 * 2)()
        while not over and not w.over:
            codes[LIB.spanclock_remote_now(handle, ctypes.c_int64(10**9), span)] += 1

    threads = [threading.Thread(target=read, daemon=True) for _ in range(2)]
    for t in threads:
        t.start()
    spoiled = 0
    for step in 4 * ["add", "use", "retire"]:
        failed = codes.total() - codes[0]
        if w.cli("key", "rotate", step, "--dir", w.dir / "prod").returncode:
            print("could not set the scene:", step)
            sys.exit(2)
        w.signal(1, *S)
        subprocess.run(
            ["cp", "-p", source / "host.keys", machine / ("new" if control else "host.keys")],
            check=True,
        )
        if control:
            os.rename(machine / "new", machine / "host.keys")
        time.sleep(0.4)
        spoiled += codes.total() - codes[0] > failed
    over.append(1)
    for t in threads:
        t.join()
    verdict(
        spoiled,
        (
            f"reads failed in {spoiled} of 12 steps: {codes.total() - codes[0]} of {codes.total()},"
            f" by code {dict(codes)} (12 is CONFIG)"
        ),
    )
