"""Right: the claim of `recover` lapses 3 s after the command ends (O11), and a change that exits 0
is kept (B5, O8).
Trigger: two of three servers are down, and the operator truly says so to the third. That is paused
just then, and the command exits 3. Later the other two come back, and a server is added. Then the
third wakes, 20 s after the command ended, and obeys. Packets to it are lost while it is paused, as
for a virtual machine, and for 0.5 s more unless the argument is `at-once`. In the control the pause
begins just before the command."""

import signal
import sys
import time
from time import sleep

from net import Net, raw, until, verdict
from ordering import Recover, no_scene

with Net([3], hosts=3, burst=5, drift=0.3, spares={"a4": "a"}) as w:
    w.up()
    w.kill("a2", "a3")
    sleep(4)
    if "control" in sys.argv:
        w.sig(signal.SIGSTOP, "a1")
        code = w.admin("recover", "--yes", t=5)
    else:
        command = Recover(w, timeout=5)
        sleep(0.3)
        w.sig(signal.SIGSTOP, "a1")
        stopped = raw()
        code = command.exit_code()
    ended = time.monotonic()
    if code != 3 or "operator's order" in (w.D / "a1.log").read_text():
        no_scene(f"recover exits {code}, or took effect before the pause")
    w.heal()
    w.cut(["a1"])
    sleep(5)
    w.start("a2", "a3", "a4")
    until(lambda: w.status().get("steerer"), 15, "the two elect nobody")
    if w.member("add", "a4", t=10):
        no_scene(w.said)
    sleep(max(0, ended + 20 - time.monotonic()))
    if "at-once" in sys.argv:
        w.heal()
    if lost := raw() - stopped if "frozen" in sys.argv else 0:
        w.jump("a1", -lost, -lost, -lost)
    w.sig(signal.SIGCONT, "a1")
    late = time.monotonic() - ended
    sleep(0.5)
    if lost:
        w.jump("a1", wall=lost)
    w.heal()
    sleep(6)
    status = until(w.status, 5) or {}
    members = [m["name"] for m in status.get("members", [])]
    obeyed = "operator's order" in (w.D / "a1.log").read_text()
    verdict(
        obeyed or "a4" not in members,
        f"{late:.0f} s after recover ended, a1 {'obeyed' if obeyed else 'did not obey'} it. `member"
        f" add a4` had exited 0; the members are {members}, and half-widths {w.widths()};"
        f" {w.finish()['order']} reads out of order",
    )
