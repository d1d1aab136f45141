"""Right: reads of UTC go on at an end of June that has no leap second (U8).
Trigger: it is noon on 30 June 2027, and the list of leap seconds expired two days ago. In the
control the list has been renewed."""

import sys
import time
from datetime import datetime, timezone
from pathlib import Path

from references import S, Truth, bring_up, states, wall_shift, watch
from verdicts import verdict

SECONDS_FROM_1900 = 2208988800


def seconds(month: int, day: int, hour: int = 0) -> int:
    return int(datetime(2027, month, day, hour, tzinfo=timezone.utc).timestamp())


expiry = seconds(12 if "control" in sys.argv else 6, 28) + SECONDS_FROM_1900
leaps = Path("/run/t/leap-seconds.list")
leaps.write_text(f"#@ {expiry}\n3692217600 37\n#h 0\n")
Truth.shift = wall_shift.value = seconds(6, 30, 12) * S - time.time_ns()
try:
    clock, _ = bring_up("iburst minpoll 0 maxpoll 0", leap_list=str(leaps))
except SystemExit:  # no read of UTC succeeded in 20 s
    said = states()
    if "leap_doubt" not in said:
        raise
    verdict(True, f"reads of UTC are refused, and the references are {said}")
wrong, worst, refused = watch(clock, 3)
verdict(wrong, f"reads missed UTC for {wrong:.1f} of 3 s, by up to {worst:.1f} ms")
