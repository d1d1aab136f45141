"""Right: once a host has for 3 s reached two working servers, and those a majority, every read in
the cluster's scope succeeds and is under 5 ms (C7, C18), a remote read too.
Trigger: one site's servers are cut off from the other servers, while its hosts still reach every
server. Agents move to another site. Remote reads never do: they widen, and then fail as too
wide. The refusal limit is 12 ms here, so that takes 35 s and not 12 minutes. `control` kills
those servers instead, and remote reads then move at once."""
import ctypes
import time
from time import sleep

from net import LIB, MS, Net, sys, verdict

with Net([2, 2, 2], hosts=[2, 0, 0], rtt_ms=4, refuse_ms=12, burst=1, remote=False) as w:
    w.up()
    handle = ctypes.c_void_p()
    assert not LIB.spanclock_remote_open(
        bytes(w.D / "c/hosts/a/remote.toml"), ctypes.byref(handle), None, 0
    )

    def remote():
        span = (ctypes.c_int64 * 2)()
        error = LIB.spanclock_remote_now(handle, ctypes.c_int64(3000 * MS), span)
        return f"error {error}" if error else round((span[1] - span[0]) / 2e6, 2)

    if isinstance(remote(), str):
        print("could not set the scene: no remote read")
        sys.exit(2)
    if "control" in sys.argv:
        w.kill("a1", "a2")
    else:
        w.cut(["a1", "a2"], ["b1", "b2", "c1", "c2"])
    began, reads = time.monotonic(), []
    for mark in range(5, 50, 5):
        while time.monotonic() - began < mark:
            reads.append(remote())
            sleep(0.1)
        print(f"{mark:2} s: the agent has {w.width('ha1')} ms, a remote read {reads[-1]}")
    bad = [x for x in reads[-200:] if isinstance(x, str) or x > 5]
    verdict(
        False,
        (
            f"{len(bad)} of the last 200 remote reads were past 5 ms or failed;"
            f" {sum(isinstance(x, str) for x in bad)} failed"
        ),
        late=len(bad) > 100,
    )
