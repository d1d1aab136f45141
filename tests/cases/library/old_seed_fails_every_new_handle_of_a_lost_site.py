"""Right: a program with no agent gets the cluster's time from another site when its own has lost
its servers (docs/api.md, "Remote reads"; L31), and within Python's default timeout of 1 s, as
library/first_remote_read_outwaits_its_timeout.py has it.
Trigger: one of its seeds, in another site, was replaced earlier as the runbook says. Each call
opens a handle, as a short-lived function does. In the control, the site is lost and no seed was
replaced."""

import ctypes
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, Net, until, verdict

control = sys.argv[1:] == ["control"]
with Net([3, 3, 3], hosts=0, remote=False, drift=0.5, spares={"c4": "c"}) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    config = net.D / "c/hosts/a/remote.toml"
    assert net.addr("c1") in re.search(r"seeds = \[[^]]*\]", config.read_text())[0]
    if not control:
        net.start("c4")
        until(lambda: net.member("add", "c4") == 0, 20, "c4 is not added")
        until(lambda: net.member("remove", "c1") == 0, 20, "c1 is not removed")
        net.kill("c1")
        until(net.whole, 30, "no healthy cluster")

    def first_read(_):
        handle, span, began = ctypes.c_void_p(), (ctypes.c_int64 * 2)(), time.monotonic()
        words = bytes(config), ctypes.byref(handle), None, ctypes.c_uint64()
        assert LIB.spanclock_remote_open(*words) == 0
        LIB.spanclock_remote_now(handle, ctypes.c_int64(10**10), span)
        LIB.spanclock_remote_close(handle)
        return time.monotonic() - began

    with ThreadPoolExecutor(5) as pool:
        before = statistics.median(pool.map(first_read, range(10)))
        net.kill("a1", "a2", "a3")
        time.sleep(4)
        took = sorted(pool.map(first_read, range(40)))
    over = sum(seconds > 1 for seconds in took)
    verdict(
        over > len(took) / 2,
        f"{over} of {len(took)} first reads took over 1 s: from {took[0]:.2f} to {took[-1]:.2f} s,"
        f" with a median of {statistics.median(took):.2f}; before the loss it was {before:.2f}",
    )
