"""Right: in a healthy cluster a host syncs once in `poll_ms`, with two or three requests (C16;
docs/configuration.md). It asks more often only while a server needs the time from it.
Trigger: `frame_ms` is 1000 and `poll_ms` 2000, and nothing fails. The control keeps `frame_ms` at
50."""
import re
import subprocess
import sys
import time

from net import B, Net, verdict

POLL_S = 2
flags = [f"--poll-ms={1000 * POLL_S}", f"--frame-ms={50 if sys.argv[1:] == ['control'] else 1000}"]

with Net([3], hosts=1, flags=flags, burst=1, remote=False) as w:

    def count(name: str) -> float:
        argv = [B + "spanclock", "metrics", "--page", w.M / "ha1.page"]
        text = subprocess.run(argv, capture_output=True, text=True).stdout
        return float(re.findall(rf"(?m)^spanclock\w*_{name}\S* (\S+)", text)[0])

    w.up(settle=8)
    elections = len(w.events("elected"))
    before, began = count("requests_total"), time.monotonic()
    time.sleep(10 * POLL_S)
    each = (count("requests_total") - before) * POLL_S / (time.monotonic() - began)
    if len(w.events("elected")) > elections or not w.whole():
        print("could not set the scene: the cluster was not calm")
        sys.exit(2)
    verdict(each > 8, f"the host sends {each:.1f} requests in each poll")
