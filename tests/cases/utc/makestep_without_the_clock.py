"""UTC is contained while chronyd's sources and oscillator are sound, whatever the wall clock reads
(U1).
Trigger: the chronyds run with -x and have `makestep 1 3`, as Debian's chrony.conf has by default,
and the machines' wall clocks are 2 s ahead. The step fails, and chronyd reports no offset for three
updates. The control leaves `makestep` out."""

import sys
import time

from references import S, bring_up, miss, states, wall_shift, watch

control = sys.argv[1:] == ["control"]
wall_shift.value = 2 * S
# Reads may be refused through those three updates, of 8 s each. The first that succeeds is judged.
options = "iburst minpoll 3 maxpoll 3" + ("" if control else "\nmakestep 1 3")
began = time.monotonic()
clock, _ = bring_up(options, patience_s=40)
refused_s = time.monotonic() - began
first, half_width, said = watch(clock, 3), miss.half_width, states()
second = watch(clock, 25)
wrong, worst = first[0] + second[0], max(bring_up.first_miss, first[1], second[1])
print(
    f"reads missed UTC for {wrong:.1f} of 28 s, by up to {worst:.1f} ms (half-width"
    f" {half_width:.1f} ms; the references were {said}); the first came after {refused_s:.0f} s"
)
sys.exit(1 if worst else 0)
