"""Right: with no fault in force, every read succeeds, also a remote read in the site's own scope
(C7, L27, L31).
Trigger: a site whose local round trip is 5 ms (C17) lies 2 ms from another. After a few reads a
remote handle leaves for the other site, which is narrower in the cluster's scope but lacks this
site's, and times out from then on. `control` gives the site a quick local network."""
import ctypes
from time import sleep

from net import LIB, MS, Net, sys, verdict

TIMEOUT = 4

with Net([3, 3], hosts=2, burst=1, remote=False, rtt_ms=2) as w:
    w.delay["a", "a"] = 0 if "control" in sys.argv else 2500
    w.heal()
    w.up(settle=5)
    handle = ctypes.c_void_p()
    errors = []
    if LIB.spanclock_remote_open_scope(
        bytes(w.D / "c/hosts/a/remote.toml"),
        b"site",
        ctypes.byref(handle),
        None,
        ctypes.c_uint64(0),
    ):
        print("could not set the scene: no handle")
        sys.exit(2)
    for _ in range(12):
        errors.append(
            LIB.spanclock_remote_now(handle, ctypes.c_int64(2000 * MS), (ctypes.c_int64 * 2)())
        )
        sleep(0.25)
    verdict(
        {*errors} - {0, TIMEOUT},
        (
            f"{sum(map(bool, errors))} of 12 remote reads in the site's scope failed (errors"
            f" {errors}, 4 is a timeout of 2 s); a host there reads {w.width('ha1', 'site')} ms in"
            " that scope"
        ),
        late=TIMEOUT in errors,
    )
