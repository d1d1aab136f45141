"""Around a leap second, reads of UTC may fail but never miss UTC, and nor do the log's bounds (U1,
U8).
Trigger: the chronyds run with -x, as the chart runs them, and the machines' clocks take the leap
second, as Linux does by default: they step back by 1 s at midnight. The date is 2016-12-31. In the
control the machines' clocks don't take it."""

import json
import sys
import time

from references import S, Truth, bring_up, miss, wall_shift, watch
from sandbox import now, os, sh

control = sys.argv[1:] == ["control"]
MIDNIGHT = 1483228800 * S
POLL = int(os.environ.get("POLL", 0))  # chronyd's, as a power of two
Truth.shift = wall_shift.value = MIDNIGHT - (25 + 4 * 2**POLL) * S - time.time_ns()
Truth.leap = MIDNIGHT
clock, _ = bring_up(f"iburst minpoll {POLL} maxpoll {POLL}")


def past_midnight():
    return (time.time_ns() + Truth.shift - MIDNIGHT) / S


if past_midnight() > -5 or watch(clock, -past_midnight() - 0.5)[0]:
    print("could not set the scene: it came up too late, or missed UTC before midnight")
    sys.exit(2)
while past_midnight() < 0:
    pass
if not control:
    wall_shift.value -= S

# (seconds past midnight, miss, half-width), and (UTC before, UTC after, span)
wrong, stamps = [], []
while past_midnight() < 10 + 15 * 2**POLL:
    if by := miss(clock):
        wrong.append((past_midnight(), by, miss.half_width))
    before, (error, *span), after = Truth.now(), now(clock), Truth.now()
    if not error:
        stamps.append((before, after, span))
    time.sleep(0.01)
tick = (10 + 15 * 2**POLL) / len(stamps)
time.sleep(2)
open("stamps", "w").write("".join("%d,%d\n" % tuple(span) for _, _, span in stamps))
bounds = [
    json.loads(line)
    for line in sh(
        "spanclock utc convert --json --log c/servers < stamps 2> /dev/null"
    ).stdout.splitlines()
]
logged = sum(
    max(b["earliest_ns"] - after, before - b["latest_ns"]) > 0
    for (before, after, _), b in zip(stamps, bounds)
    if b["earliest_ns"] and not b["contradicted"]
)
worst = max(wrong, key=lambda read: read[1], default=(0, 0, 0))
print(
    f"after the leap second, reads missed UTC for {len(wrong) * tick:.1f} s, by up to"
    f" {worst[1]:.1f} ms (at {worst[0]:.1f} s, with a half-width of {worst[2]:.1f} ms); `utc"
    f" convert` missed it, unflagged, for {logged * tick:.1f} s of stamps"
)
sys.exit(1 if wrong or logged else 0)
