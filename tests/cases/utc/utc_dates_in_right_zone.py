"""docs/guarantees.md and docs/utc.md: a read of UTC, and the log's bounds for a past stamp, contain
UTC.
Right: the dates that `now --utc` and `utc convert` print are the same whatever the reader's time
zone, also in tzdata's "right/" zones, where the C library's gmtime takes 27 leap seconds off.
`control` uses America/New_York. Needs chronyd ($CHRONYD)."""

import calendar
import re
import sys
import time

from references import S, Truth, bring_up
from sandbox import now, os, sh

zone = "America/New_York" if "control" in sys.argv else "right/America/New_York"
if not os.path.exists("/usr/share/zoneinfo/" + zone):
    print("could not set the scene: no", zone)
    sys.exit(2)
clock, _ = bring_up()
time.sleep(3)


def missed_by(text, before, after):
    low, high = (
        calendar.timegm(time.strptime(date, "%Y-%m-%dT%H:%M:%S")) * S + int(ns)
        for date, ns in re.findall(r"(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)\.(\d{9})Z", text)[:2]
    )
    return max(low - after, before - high, 0) / S


before = Truth.now()
read = sh(f"TZ={zone} spanclock now --utc").stdout
_, low, high = now(clock)
after = Truth.now()
time.sleep(3)
converted = sh(f"TZ={zone} spanclock utc convert --log c/servers/s1/data/utc {low},{high}")
misses = missed_by(read, before, after), missed_by(converted.stdout, before, after)
print(
    f"with TZ={zone}, `now --utc` misses UTC by {misses[0]:.2f} s, and `utc convert` (exit"
    f" {converted.returncode}) by {misses[1]:.2f} s"
)
sys.exit(any(misses))
