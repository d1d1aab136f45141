"""Right: `takeover_ms` is the silence after which an anchor is replaced (docs/configuration.md),
and hosts stay under 5 ms while a majority runs and two servers of a site have the time (B2, C6).

Trigger: `frame_ms` is 5000, and two of the three anchors among five servers are killed. The
control kills the same two at the default `frame_ms`.
"""

import sys
import time

from net import Net, raw, until, verdict

with Net([5], hosts=1, direct=True, remote=False, burst=0) as net:
    net.up()
    net.finish()
    if "control" not in sys.argv:
        until(lambda: net.admin("settings", "set", "--frame-ms", 5000) == 0, 5, "setting refused")
        until(lambda: net.width("ha1") > 1.2, 15, "frames go on")
        until(lambda: net.width("ha1") < 0.6, 15, "no frame")
    status = net.status()
    anchors = [one["name"] for one in status["members"] if one.get("anchor")]
    net.kill(*[name for name in anchors if name != status["steerer"]][:2])
    killed, widest = raw(), 0.0
    while raw() - killed < 35e9:
        widest = max(widest, net.width("ha1"))
        time.sleep(0.1)
    replaced = [
        round((event["raw_ns"] - killed) / 1e9, 1)
        for event in net.events("notice")
        if event["raw_ns"] > killed and "is now an anchor" in event["text"]
    ]
    verdict(
        False,
        f"anchors were replaced after {replaced} s; the host reached {widest} ms",
        late=widest >= 5,
    )
