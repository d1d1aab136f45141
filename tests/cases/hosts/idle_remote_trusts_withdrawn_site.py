"""Right: after `--no-unmasked-site`, one bad server of the site is outvoted, by remote reads too;
only a node that is cut off goes on trusting it (C5, C20, C22; docs/deployment.md "Unmasked sites").
Trigger: a remote handle last read before the withdrawal, and next reads just after one server's
clocks have jumped 2 s ahead. In the control it reads twice in between."""
import ctypes
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

control = "control" in sys.argv


def read(handle):
    r = (ctypes.c_int64 * 8)()
    return None if LIB.spanclock_remote_read(handle, ctypes.c_int64(10**9), r) else (r[0], r[1])


with Net([1], hosts=3, spares={"a2": "a", "a3": "a"}, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    remote = ctypes.c_void_p()
    if LIB.spanclock_remote_open(
        bytes(w.D / "c/hosts/a/remote.toml"), ctypes.byref(remote), None, ctypes.c_uint64(0)
    ) or not read(remote):
        sys.exit(2)
    # the site grows to three, and the trust is withdrawn
    for n in ("a2", "a3"):
        w.start(n)
        if w.member("add", n, t=15):
            print("could not set the scene:", w.said)
            sys.exit(2)
    if w.admin("settings", "set", "--no-unmasked-site", "a"):
        print("could not set the scene:", w.said)
        sys.exit(2)
    until(w.whole, 10, "not whole")
    sleep(5)
    if control:
        read(remote)
        read(remote)
    w.jump("a1", 2000 * MS, 2000 * MS, 2000 * MS)
    first, second = read(remote), w.now("ha1")
    sleep(1)
    by = first[0] - second[1] if first else 0
    print("doubtful windows of the hosts:", [w.doubts(h) for h in w.hosts])
    verdict(
        by > 0, f"5 s after the withdrawal, a remote read was {max(by, 0) / MS:.0f} ms out of order"
    )
