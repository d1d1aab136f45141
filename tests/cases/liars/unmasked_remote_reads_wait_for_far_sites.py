"""Right: a remote read in a site's scope succeeds while it reaches that site's servers, and those
have their steerer (C7, L31).
Trigger: no fault. An unmasked site has two servers, two other sites are 80 ms away, and reads have
a timeout of 50 ms. Each first waits for the far sites. The control declares no site unmasked."""

import ctypes
from time import sleep

from net import LIB, MS, Net, raw, sys, until, verdict
from stalls import Stalls

flags = [] if "control" in sys.argv else ["--unmasked-site", "a"]
stalls = Stalls()
with Net([2, 2, 2], hosts=[1, 0, 0], rtt_ms=80, burst=0, remote=False, flags=flags) as w:

    def fails(timeout_ms):
        sleep(0.1)
        span = (ctypes.c_int64 * 2)()
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(timeout_ms * MS), span) != 0

    w.up()
    w.finish()
    handle, config = ctypes.c_void_p(), bytes(w.D / "c/hosts/a/remote.toml")
    LIB.spanclock_remote_open_scope(config, b"site", ctypes.byref(handle), None, 0)
    until(lambda: not fails(2000), 5, "no remote read")
    began = raw()
    failed = sum(fails(50) for _ in range(40))
    if late := failed > 10:
        stalls.check_scene(began)
    verdict(False, f"{failed} of 40 remote reads in the site's scope failed", late=late)
