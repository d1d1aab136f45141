"""Right: `frame_ms` (1 to 10000) is the time between frames (O17), and after a steering crash
hosts are under 5 ms within 3 s (B2). At 10000 a span drifts by 3.5 ms between frames.
Trigger: `frame_ms` is 10000, and the steerer of three servers is killed just after a frame. The
control kills nothing."""
import sys
from time import monotonic, sleep

from net import Net, until, verdict

with Net([3], hosts=3, direct=True, remote=False, burst=0) as w:
    w.up()
    w.finish()
    until(lambda: w.admin("settings", "set", "--frame-ms", 10000) == 0, 5, "the setting is refused")
    until(lambda: w.width("ha1") > 1.5, 15, "frames go on")
    until(lambda: w.width("ha1") < 1, 25, "no frame")
    if "control" not in sys.argv:
        w.kill(w.status()["steerer"])
    began, seen = monotonic(), []
    while (age := monotonic() - began) < 36:
        seen.append((age, w.width("ha1")))
        sleep(0.1)
    wide = [age for age, width in seen if width >= 5]
    verdict(
        False,
        f"the widest half-width is {max(width for _, width in seen)} ms"
        + (f"; it was past 5 ms from {wide[0]:.0f} s to {wide[-1]:.0f} s" if wide else ""),
        late=wide,
    )
