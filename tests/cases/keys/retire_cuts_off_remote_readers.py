"""Right: `key rotate use` and `retire` refuse while a node lags, so a rotation causes no outage
(S9).
Trigger: a machine that only makes remote reads, all the time, is left out when the files are
copied. In the control it gets them."""
import ctypes
import os
import shutil
import sys
import time

from world import LIB, World, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    source, machine = w.dir / "prod/hosts/east", w.dir / "machine"
    shutil.copytree(source, machine, ignore=shutil.ignore_patterns("*.new"))
    handle, last = ctypes.c_void_p(), [None]
    assert (
        LIB.spanclock_remote_open(
            str(machine / "agent.toml").encode(), ctypes.byref(handle), None, ctypes.c_uint64(0)
        )
        == 0
    )

    def read():
        span = (ctypes.c_int64 * 2)()
        while not w.over:
            last[0] = LIB.spanclock_remote_now(handle, ctypes.c_int64(5 * 10**8), span)
            time.sleep(0.02)

    w.thread(read)
    codes = []
    for step in ("add", "use", "retire"):
        codes.append(
            w.cli("key", "rotate", step, "--dir", w.dir / "prod", "--timeout", 8).returncode
        )
        if codes[-1]:
            break
        w.signal(1, *S, "h1")
        if control:
            shutil.copy(source / "host.keys", machine / "new")
            os.rename(machine / "new", machine / "host.keys")
        time.sleep(5)
    check = w.admin("status", "--check").returncode
    verdict(
        last[0] != 0,
        (
            f"the steps exit {codes}; remote reads now return {last[0]} (0 is right), and status"
            f" --check exits {check}"
        ),
    )
