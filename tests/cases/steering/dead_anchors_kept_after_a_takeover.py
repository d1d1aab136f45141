"""Right: `takeover_ms` is the silence after which a steerer or an anchor is replaced
(docs/configuration.md), and hosts are under 5 ms 3 s after a steerer's crash (B2, C7).

Trigger: `frame_ms` is 10000, and the steerer dies together with two anchors, late in a frame.
Four of seven servers remain. The control spares the steerer.
"""

import sys
import time

from net import Net, until, verdict

with Net([7], hosts=1, remote=False, burst=0, flags=["--frame-ms=10000"]) as net:
    net.up()
    net.finish()
    steerer = net.status()["steerer"]
    anchors = [m["name"] for m in net.last["members"] if m.get("anchor") and m["name"] != steerer]
    until(lambda: net.width("ha1") > 2.4, 15, "the span never ages")
    net.kill(*anchors[:2], *([] if "control" in sys.argv else [steerer]))
    seen = []
    for _ in range(20):
        time.sleep(1)
        seen.append(net.width("ha1"))
    verdict(
        False, f"{anchors[:2]} died; half-widths, one a second: {seen}", late=max(seen[3:]) >= 5
    )
