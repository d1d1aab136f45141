"""Right: in a declared unmasked site one server is enough (C22), so remote reads go on while the
others are out of reach, as in 0.5.0.
Trigger: three sites have a server each, and a reader reaches only its own, in a round trip of 8 ms.
It reads without a pause, with a timeout of 35 ms. The control allows 300 ms.
"""

import ctypes

from net import LIB, MS, Net, raw, sys, until, verdict
from stalls import Stalls

TIMEOUT = (300 if "control" in sys.argv else 35) * MS
stalls = Stalls()
with Net([1, 1, 1], hosts=[1, 0, 0], burst=0, remote=False) as w:
    w.up()
    w.finish()
    w.link(["ra"], ["a1"], 0, 4000)
    handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    LIB.spanclock_remote_open(bytes(w.D / "c/hosts/a/remote.toml"), ctypes.byref(handle), None, 0)

    def reads():
        return not LIB.spanclock_remote_now(handle, ctypes.c_int64(TIMEOUT), span)

    until(lambda: all(reads() for _ in range(10)), 10, "reads time out before the cut")
    w.cut(["ra"], ["b1", "c1"])
    results, began = [], raw()
    while raw() < began + 5000 * MS:
        results.append(reads())
    good = sum(results)
    if late := 2 * good < len(results):
        stalls.check_scene(began)
    verdict(False, f"{good} of {len(results)} remote reads succeed", late=late)
