"""Right: in a site that is cut off, remote reads of its own scope go on (docs/api.md, "Leases and
resumes"; L79). A new handle's first read fits in Python's default timeout of 1 s, as
library/first_remote_read_outwaits_its_timeout.py has it.
Trigger: one site of five is cut off, and its three servers run. Each call opens a handle on the
file from `init`, as a short-lived function does. The control has no cut."""

import ctypes
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from net import LIB, Net, raw, until, verdict
from stalls import Stalls

stalls = Stalls()
with Net([3, 2, 2, 2, 2], hosts=[1, 0, 0, 0, 0], remote=False, drift=0.5) as net:
    net.start(*net.core, *net.hosts)
    net.admin("found", t=15)
    until(lambda: net.whole() and net.now("ha1", "site"), 40, "no healthy cluster")
    time.sleep(3)

    def first_read(_):
        handle, span, began = ctypes.c_void_p(), (ctypes.c_int64 * 2)(), time.monotonic()
        config = bytes(net.D / "c/hosts/a/remote.toml")
        words = config, b"site", ctypes.byref(handle), None, ctypes.c_uint64()
        assert LIB.spanclock_remote_open_scope(*words) == 0
        LIB.spanclock_remote_now(handle, ctypes.c_int64(10**10), span)
        LIB.spanclock_remote_close(handle)
        return time.monotonic() - began

    if sys.argv[1:] != ["control"]:
        net.cut(net.insite("a"))
    start = raw()
    time.sleep(4)
    with ThreadPoolExecutor(5) as pool:
        took = sorted(pool.map(first_read, range(200)))
    over = sum(seconds > 1 for seconds in took)
    if late := over > 3:
        stalls.check_scene(start)
    verdict(
        False,
        f"{over} of {len(took)} first reads took over 1 s, and the longest {took[-1]:.2f} s; the"
        f" median was {statistics.median(took):.3f} s; a host is"
        f" {net.width('ha1', 'site')} ms wide",
        late=late,
    )
