"""Right: once faults end the cluster comes back by itself, and an era waits only while the servers'
wall clocks are behind most hosts' (docs/guarantees.md).
Trigger: one site of three loses power for longer than its spans can be read. Four
of its hosts come back before its servers. A fifth boots after them with its wall clock nine hours
fast, which is set right 2 s later. No operator acts. refuse_ms is 5, to shorten the waits. In the
control that clock is right throughout."""

import ctypes
import signal
import sys
import time

from world import LIB, World, until, verdict

SERVERS = {f"{site}{n}": site for site in "abc" for n in (1, 2, 3)}
LOST, EARLY = ["c1", "c2", "c3"], ["h1", "h2", "h3", "h4"]
FAST = 0 if "control" in sys.argv else 9 * 3600 * 10**9

with World() as w:

    def reads_site(host):
        handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
        if LIB.spanclock_open_scope(bytes(w.shm / f"{host}.page"), b"site", ctypes.byref(handle)):
            return False
        good = LIB.spanclock_now(handle, span) == 0
        LIB.spanclock_close(handle)
        return good

    signal.alarm(200)
    w.software_clocks()
    w.init(SERVERS, "--refuse-ms", 5)
    w.start(*SERVERS)
    for host in [*EARLY, "late"]:
        w.host(host, "c")
    w.healthy()
    time.sleep(3)
    w.healthy()
    until(lambda: all(map(reads_site, EARLY)), 10, "no time in the site's scope")
    w.power_off(*LOST, *EARLY, "late")
    time.sleep(20)
    for host in EARLY:
        w.host(host, "c")
    until(lambda: all(map(w.now, EARLY)), 10, "no cluster time from the other sites")
    w.start(*LOST)
    time.sleep(2)
    w.jump("late", wall=FAST)
    w.host("late", "c")
    time.sleep(2)
    w.jump("late", wall=-FAST)
    until(lambda: not reads_site("h1"), 0.1, "the site had no wait")
    began = time.monotonic()
    if until(lambda: all(map(reads_site, EARLY)), 80):
        verdict(False, f"the site's scope is back after {time.monotonic() - began:.0f} s")
    left = [line.strip() for line in w.admin("status").stdout.splitlines() if " left " in line]
    verdict(True, f"every clock has been right for 80 s, and the site's scope is refused: {left}")
