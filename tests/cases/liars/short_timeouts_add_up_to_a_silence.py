"""Right: after `--no-unmasked-site` has exited 0, one bad server of that site is outvoted by a
remote read that can reach all servers, or the read fails (C5, C20, C22).
Trigger: the nearest server is frozen, and misses the withdrawal. The other two are 60 ms away, and
a new handle's reads time out after 20 ms. No packet of the reader is lost. The control allows 2 s.
"""

import ctypes
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

TIMEOUT = (2000 if "control" in sys.argv else 20) * MS
with Net([3], hosts=[3], burst=0, remote=False, flags=["--unmasked-site", "a"]) as w:

    def withdraw():
        code = w.admin("settings", "set", "--no-unmasked-site", "a", t=10)
        until(lambda: code == 0, 0.1, w.said)

    w.up()
    w.finish()
    w.link(["ra"], ["a1", "a2"], 0, 30_000)
    w.cut(["a3"], ["a1", "a2"])
    w.freeze(["a3"], 3, wall_set_right=False, then=withdraw)
    sleep(2)
    gaps, config = [], bytes(w.D / "c/hosts/a/remote.toml")
    for _ in range(3):
        handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
        LIB.spanclock_remote_open(config, ctypes.byref(handle), None, 0)
        for timeout in 25 * [TIMEOUT] + [2000 * MS]:
            earlier = w.now("ha1")
            if not LIB.spanclock_remote_now(handle, ctypes.c_int64(timeout), span):
                gaps.append((earlier[0] - span[1]) / MS)
        LIB.spanclock_remote_close(handle)
    until(lambda: gaps, 0.1, "not even a patient read succeeded")
    wrong = [gap for gap in gaps if gap > 0]
    verdict(
        wrong,
        f"{len(wrong)} of {len(gaps)} remote reads lie below an earlier read on a host,"
        f" by up to {max(wrong, default=0):.0f} ms",
    )
