"""Right: once no fault has been in force for 3 s, every read is within the limit (C7), at any
`frame_ms` up to 10000 (docs/configuration.md).

Trigger: `frame_ms` is 10000, and the link between two sites is down for 1 s just as a frame is
due. The control has the same cut halfway between two frames.
"""

import sys
import time

from net import Net, raw, until, verdict

with Net([3, 2], hosts=1, remote=False, burst=0) as net:
    net.up()
    net.finish()
    until(lambda: net.admin("steer", "transfer", "a1") == 0, 5, "no transfer")
    time.sleep(1)
    until(lambda: net.admin("settings", "set", "--frame-ms", 10000) == 0, 5, "setting refused")
    time.sleep(1)
    last = net.events("frame_proposed")[-1]["raw_ns"]
    due = last + (5 if "control" in sys.argv else 10) * 10**9
    time.sleep((due - raw()) / 1e9 - 0.1)
    net.cut(["a1", "a2", "a3"], ["b1", "b2"])
    time.sleep(1)
    net.heal()
    healed, seen = time.monotonic(), []
    time.sleep(3)
    while (age := time.monotonic() - healed) < 13:
        seen.append((age, net.width("hb1", "site"), net.width("hb1")))
        time.sleep(0.1)
    wide = [age for age, *widths in seen if max(widths) >= 5]
    verdict(
        False,
        f"the site's scope reached {max(one[1] for one in seen)} ms, and the cluster's"
        f" {max(one[2] for one in seen)}"
        + (f"; past 5 ms from {wide[0]:.0f} to {wide[-1]:.0f} s after the cut" if wide else ""),
        late=wide,
    )
