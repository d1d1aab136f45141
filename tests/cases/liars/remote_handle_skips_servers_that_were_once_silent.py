"""Right: after `--no-unmasked-site` has exited 0, one bad server of that site is outvoted by a
remote read that can reach all servers (C5, C20, C22).
Trigger: a handle made its last read during a brief cut from two of three servers, so it doesn't
wait for those again. Long after the cut, the third and nearest is frozen, and misses the
withdrawal. The control leaves the earlier cut out."""

import ctypes
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

with Net([3], hosts=[3], burst=0, remote=False, flags=["--unmasked-site", "a"]) as w:

    def withdraw():
        code = w.admin("settings", "set", "--no-unmasked-site", "a", t=10)
        until(lambda: code == 0, 0.1, w.said)

    def read():
        span = (ctypes.c_int64 * 2)()
        failed = LIB.spanclock_remote_now(handle, ctypes.c_int64(2000 * MS), span)
        return None if failed else tuple(span)

    w.up()
    w.finish()
    w.link(["ra"], ["a1", "a2"], 0, 2000)
    handle, config = ctypes.c_void_p(), bytes(w.D / "c/hosts/a/remote.toml")
    LIB.spanclock_remote_open(config, ctypes.byref(handle), None, 0)
    until(read, 5, "no remote read")
    if "control" not in sys.argv:
        w.cut(["ra"], ["a1", "a2"])
    until(read, 5, "no remote read")
    w.link(["ra"], ["a1", "a2"], 2, 0)
    sleep(5)
    w.cut(["a3"], ["a1", "a2"])
    w.freeze(["a3"], 3, wall_set_right=False, then=withdraw)
    sleep(2)
    earlier, later = w.now("ha1"), until(read, 5, "no remote read")
    gap = (earlier[0] - later[1]) / MS
    verdict(gap > 0, f"the remote read lies {max(gap, 0):.0f} ms below an earlier read on a host")
