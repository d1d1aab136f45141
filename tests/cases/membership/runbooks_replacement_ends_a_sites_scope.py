"""Right: replacing a dead server by the runbook refuses no read. A host that can't sync reads on
for 12 minutes (promise 3), and `status --check` doesn't pass while a whole site's programs get
errors.
Trigger: one of a site's two servers dies, and the operator does as docs/runbook.md says: "Remove a
dead server before you add its replacement". If the removal is refused, the replacement comes first,
as the runbook goes on to say. The control adds the replacement first."""

import ctypes
import subprocess
import sys
import threading
import time

from net import B, LIB, Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
with Net([2, 3, 3], hosts=[3, 0, 0], remote=False, direct=True, spares={"a3": "a"}) as net:
    net.up()
    page, clock = net.M / "ha1.page", ctypes.c_void_p()
    assert LIB.spanclock_open_scope(bytes(page), b"site", ctypes.byref(clock)) == 0
    refusals, over = [], threading.Event()

    def program():
        while not over.wait(0.01):
            if error := LIB.spanclock_now(clock, (ctypes.c_int64 * 2)()):
                refusals.append((time.monotonic(), error))

    def add():
        net.start("a3")
        until(lambda: net.member("add", "a3") == 0, 20, "a3 is not added")

    threading.Thread(target=program, daemon=True).start()
    net.off("a2")
    time.sleep(2)
    if control or net.member("remove", "a2") != 0:
        add()
        until(lambda: net.member("remove", "a2") == 0, 20, "a2 is not removed")
    time.sleep(3)
    health = subprocess.run([B + "spanclock", "health", "--page", page], capture_output=True)
    codes = net.admin("status", "--check"), health.returncode
    add()
    added = time.monotonic()
    until(lambda: net.admin("status", "--check") == 0, 60, "the cluster does not settle")
    time.sleep(1)
    over.set()
    first, last = (refusals[0][0], refusals[-1][0]) if refusals else (added, added)
    require_soundness()
    verdict(
        refusals,
        f"the site's scope was refused for {last - first:.1f} s, {last - added:.1f} s of them after"
        f" `member add` (errors {sorted({error for _, error in refusals})}); 3 s after the removal"
        f" `status --check` and `health` exit {codes}",
    )
