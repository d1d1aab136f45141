"""Right: in an unmasked site, a remote read waits 0.3 s only after an idle second, and only if most
of the servers are silent (docs/api.md, "Remote reads"; L83). In a healthy cluster, reads succeed.
Trigger: one seed, in another site, was replaced earlier as the runbook says. All members run. The
program reads every 20 ms, with a timeout of 150 ms. In the control no seed was replaced."""

import ctypes
import re
import sys
import time

from net import LIB, MS, Net, until, verdict

with Net([1, 3], hosts=0, remote=False, drift=0.5, spares={"b4": "b"}) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    config = net.D / "c/hosts/a/remote.toml"
    assert net.addr("b1") in re.search(r"seeds = \[[^]]*\]", config.read_text())[0]
    if sys.argv[1:] != ["control"]:
        net.start("b4")
        until(lambda: net.member("add", "b4") == 0, 20, "b4 is not added")
        until(lambda: net.member("remove", "b1") == 0, 20, "b1 is not removed")
        net.kill("b1")
        until(net.whole, 30, "no healthy cluster")
    handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    assert not LIB.spanclock_remote_open(bytes(config), ctypes.byref(handle), None, 0)
    began, failed, reads = time.monotonic(), [], 0
    if LIB.spanclock_remote_now(handle, ctypes.c_int64(5000 * MS), span):
        sys.exit(2)
    while (at := time.monotonic() - began) < 125:
        reads += 1
        if LIB.spanclock_remote_now(handle, ctypes.c_int64(150 * MS), span):
            failed.append(round(at, 1))
        time.sleep(0.02)
    minutes = {round(at / 60) for at in failed if at > 59 and at % 60 < 2}
    verdict(minutes == {1, 2}, f"{len(failed)} of {reads} reads timed out, at {failed[:12]} s")
