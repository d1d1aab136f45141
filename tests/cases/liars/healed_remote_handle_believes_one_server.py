"""Right: after `--no-unmasked-site` has exited 0, one bad server of that site is outvoted, by
remote reads too (C5, C20, C22). Only a node that is cut off may go on trusting it.
Trigger: a server and a remote reader are cut off together during the withdrawal, and the reader's
handles read meanwhile. The reader's cut heals, and it is idle for 6 s, in which the server's clocks
jump 0.1 s. Its next read doesn't wait for the sound servers, which were silent last time, and are
1 ms further away. In the control the handles make no read during the cut."""

import ctypes
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

with Net([3], hosts=[3], burst=1, remote=False, flags=["--unmasked-site", "a"]) as w:

    def read(handle):
        span = (ctypes.c_int64 * 2)()
        return None if LIB.spanclock_remote_now(handle, ctypes.c_int64(2000 * MS), span) else span

    w.up()
    w.link(["ra"], ["a1", "a2"], 0, 1000)
    handles = [ctypes.c_void_p() for _ in range(10)]
    for handle in handles:
        config = bytes(w.D / "c/hosts/a/remote.toml")
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, 0) == 0
    w.cut(["a3", "ra"])
    sleep(2)
    code = w.admin("settings", "set", "--no-unmasked-site", "a", t=10)
    until(lambda: code == 0, 0.1, w.said)
    if "control" not in sys.argv:
        until(lambda: all([read(handle) for handle in handles]), 10, "no reads in the cut")
    w.link(["ra"], ["a1", "a2"], 2, 0)
    sleep(3)
    w.jump("a3", 100 * MS, 100 * MS, 100 * MS)
    sleep(3)
    gaps = [(span[0] - w.now("ha1")[1]) / MS for span in map(read, handles) if span]
    wrong = [gap for gap in gaps if gap > 0]
    verdict(
        wrong,
        f"{len(wrong)} of {len(gaps)} remote reads lie wholly above a later read on a host,"
        f" by up to {max(wrong, default=0):.0f} ms",
    )
