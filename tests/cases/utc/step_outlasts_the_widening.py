"""UTC is contained while chronyd's sources and oscillator are sound, also after a step behind
chronyd (U1, U7).
Trigger: the chronyds' source lines have `minsamples 32`, and the wall clocks step back by 50 ms.
The widening ends after 16 measurements, while the step is still in chronyd's fit. The control
leaves `minsamples` out."""

import json
import sys

from references import Truth, bring_up, miss, states, wall_shift, watch
from sandbox import now, sh

control = sys.argv[1:] == ["control"]
clock, _ = bring_up("iburst minpoll 0 maxpoll 0" + ("" if control else " minsamples 32"))
if watch(clock, 35)[0]:
    print("could not set the scene: UTC was missed before the step")
    sys.exit(2)
wall_shift.value = -50_000_000
first = watch(clock, 22)
before, (error, earliest, latest), after = Truth.now(), now(clock), Truth.now()
half_width, said = miss.half_width, states()
second = watch(clock, 14)
converted = sh(f"spanclock utc convert --json --log c/servers {earliest},{latest}")
logged = json.loads(converted.stdout.splitlines()[0])
log_miss = (
    max(logged["earliest_ns"] - after, before - logged["latest_ns"], 0) / 1e6
    if converted.returncode == 0
    else 0
)
wrong, worst = first[0] + second[0], max(first[1], second[1])
print(
    f"in the 36 s after the step, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms; at"
    f" 22 s the half-width was {half_width:.1f} ms, the references were {said}, and `utc convert`"
    f" missed UTC by {log_miss:.1f} ms"
)
sys.exit(1 if wrong or log_miss else 0)
