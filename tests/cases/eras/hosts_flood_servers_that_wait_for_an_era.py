"""Right: a host sends ten requests a second (C16), and half as many again while a server wants its
time (CHANGELOG.md). This allows 30.
Trigger: all servers of four sites are off until every host is past the refusal limit, which takes
12 minutes by default. They start again, and wait for an era. In the control the hosts have rebooted
too."""

import re
import subprocess
import sys
from time import monotonic, sleep

from net import B, Net, until, verdict

with Net([3] * 4, hosts=1, remote=False, burst=0, refuse_ms=10, ppm=500, direct=True) as w:

    def requests() -> int:
        total = 0
        for host in w.hosts:
            argv = [B + "spanclock", "metrics", "--page", w.M / f"{host}.page"]
            text = subprocess.run(argv, capture_output=True, text=True).stdout
            total += int(re.findall(r"^\w+_requests_total\S* (\d+)", text, re.MULTILINE)[0])
        return total

    def rate() -> float:
        before, began = requests(), monotonic()
        sleep(5)
        return (requests() - before) / (monotonic() - began) / len(w.hosts)

    w.up()
    w.finish()
    healthy = rate()
    w.off(*w.servers)
    until(lambda: not any(map(w.now, w.hosts)), 30, "the hosts still read")
    sleep(3)
    if "control" in sys.argv:
        w.off(*w.hosts)
    w.start(*w.servers, *w.hosts)
    sleep(6)
    waiting = rate()
    verdict(
        waiting > 30,
        f"each host sent {healthy:.0f} requests a second, and {waiting:.0f} in the wait for an era",
    )
