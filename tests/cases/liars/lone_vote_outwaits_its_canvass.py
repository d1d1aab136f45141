"""Right: in an unmasked site one server is enough (C22), once most of the others have answered the
canvass (docs/api.md).
Trigger: the site's second server answers in 16 ms, as does the only other site. Reads have a
timeout of 24 ms. In the control that server doesn't answer at all."""

import ctypes

from net import LIB, MS, Net, raw, sleep, sys, until, verdict
from stalls import Stalls

stalls = Stalls()
FLAGS = ["--unmasked-site", "a"]
with Net([2, 1], hosts=[1, 0], rtt_ms=16, burst=0, remote=False, flags=FLAGS) as w:

    def fails(timeout_ms: int) -> bool:
        sleep(0.05)
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(timeout_ms * MS), span) != 0

    w.up()
    w.finish()
    handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    LIB.spanclock_remote_open(bytes(w.D / "c/hosts/a/remote.toml"), ctypes.byref(handle), None, 0)
    until(lambda: not fails(2000), 5, "no remote read")
    if "control" in sys.argv:
        w.cut(["ra"], ["a1"])
    else:
        w.link(["ra"], ["a1"], 0, 8000)
    began = raw()
    failed = sum(fails(24) for _ in range(40))
    if late := failed > 20:
        stalls.check_scene(began)
    verdict(False, f"{failed} of 40 remote reads failed", late=late)
