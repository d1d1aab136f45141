"""Right: a remote read in a scope ends once two of the site's servers have answered (L31, C5),
widened if they get no frames (N14).
Trigger: a site's servers are cut off from the other servers but still answer, and a host loses its
packets to them for 0.3 s. Its "site" remote handle turns to another site, which has no such scope,
and times out until the cut heals, though a new handle reads. `control`: no such loss."""
import ctypes
import sys
import threading
import time
from time import sleep

from net import LIB, MS, Net, verdict

with Net([3, 3, 3], rtt_ms=4, hosts=[1, 1, 1], remote=False, burst=1, drift=0.3) as s:
    s.up()
    s.finish()

    def handle():
        out = ctypes.c_void_p()
        if LIB.spanclock_remote_open_scope(
            bytes(s.D / "c/hosts/a/remote.toml"),
            b"site",
            ctypes.byref(out),
            None,
            ctypes.c_uint64(0),
        ):
            sys.exit(2)
        return out

    def read(remote):
        return LIB.spanclock_remote_now(remote, ctypes.c_int64(2000 * MS), (ctypes.c_int64 * 2)())

    remote = handle()
    if any(read(remote) for _ in range(20)):
        sys.exit(2)
    home = ["a1", "a2", "a3"]
    s.cut(home, [n for n in s.core if n not in home])
    for _ in range(40):
        read(remote)
        sleep(0.05)
    if sys.argv[1:] != ["control"]:
        s.cut(["ra"], home)
        threading.Timer(0.3, s.link, (["ra"], home, 2, 0)).start()
    began, late, fresh = time.monotonic(), [], []
    while (now := time.monotonic() - began) < 25:
        error = read(remote)
        if now > 5:
            new = handle()
            late.append(error)
            fresh.append(read(new))
            LIB.spanclock_remote_close(new)
        sleep(0.05)
    failed = sum(map(bool, late))
    verdict(
        False,
        (
            f"5 to 25 s later, {failed} of {len(late)} remote reads in site scope failed (results"
            f" {sorted(set(late))}, timeout 2 s); {sum(map(bool, fresh))} of {len(fresh)} first"
            f" reads of new handles failed; the agent's site scope is {s.width('ha1', 'site')} ms"
            " wide"
        ),
        late=failed > len(late) / 2,
    )
