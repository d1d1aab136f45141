"""`site_steered`, on which the critical SpanclockSiteLost rests, is 1 while frames reach a
site (O23, O24), at any `frame_ms` of the manual's range (O17).

Trigger: `frame_ms` is 10000, and nothing fails. In the control it is 2000.
Each scrape keeps its phase against the frames, so the alert fires only if all
three fall in the gap; the verdict goes by /metrics itself."""

import re
import sys
import time

from prom import DIRECT, Watched
from world import verdict

SERVERS = ["s1", "s2", "s3"]
with Watched() as w:
    w.init(dict.fromkeys(SERVERS, "east"), "--frame-ms", 2000 if "control" in sys.argv else 10000)
    w.start(*SERVERS)
    w.healthy()
    w.watch(SERVERS)
    samples = []
    for _ in range(50):
        text = DIRECT.open(f"http://{w.http('s1')}/metrics").read().decode()
        samples += re.findall(r"(?m)^spanclock_server_site_steered\S* (\d)", text)
        time.sleep(1)
    w.healthy()
    verdict(
        "0" in samples,
        f"`status --check` passes; site_steered was 0 in {samples.count('0')} of {len(samples)}"
        f" samples; alerts: {w.alerts()}",
    )
