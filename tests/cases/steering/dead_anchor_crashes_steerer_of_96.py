"""Right: the steerer outlives the crash of another server (B10), at any documented size and period
(C16, C19, O17).
Trigger: the cluster has 96 anchors, here 32 sites of three servers, and frame_ms is over 2000. One
anchor is killed just after a frame. The control has one server less."""

import signal
import sys

from world import World, until, verdict

COUNT = 95 if "control" in sys.argv else 96
SITES = {f"s{n}": f"site{n // 3}" for n in range(COUNT)}
with World() as w:
    signal.alarm(200)
    w.init(SITES, "--frame-ms", 5000, "--takeover-ms", 2000)
    w.unfounded.clear()
    w.start(*SITES)
    until(lambda: w.admin("found", "--timeout", 12).returncode == 0, 90, "not founded")

    def next_frame() -> None:
        before = len(w.events("frame_committed"))
        until(lambda: len(w.events("frame_committed")) > before, 30, "no frame")

    def steerer_of_all() -> str | None:
        status = w.status()
        anchors = sum(bool(member.get("anchor")) for member in status.get("members", []))
        return anchors == COUNT and status["steerer"]

    next_frame()
    steerer = until(steerer_of_all, 40, "not all servers are anchors")
    next_frame()
    w.kill("s40" if steerer != "s40" else "s41")
    dead = until(lambda: [name for name, p in w.procs.items() if p.poll() is not None], 12) or []
    ends = [
        f"{name} ended with {w.procs[name].returncode}: "
        + (w.dir / f"{name}.log").read_text().splitlines()[-1].strip()
        for name in dead
    ]
    verdict(dead, f"{steerer} steered; {ends or 'no other server ended'}")
