"""Right: UTC is contained, or refused, though the clock is stepped behind chronyd (U1, U7).
Trigger: pulses with `rate 100` have a `lock` on a receiver that is 9.5 ms late, within its declared
10 ms. So they are 10 ms off. Then the wall clock is stepped back by 20 ms. The control has none.
"""

import random
import sys
import time

import pulses
import receivers
import references

gauss = random.gauss
random.gauss = lambda mean, sigma: gauss(mean, sigma) - 0.0095 * isinstance(mean, float)
receiver = receivers.Receiver("GPSA", "delay 0.02 noselect poll 3")
pulses.pulsing.set()
locked = pulses.REFCLOCK.replace("prefer", "lock GPSA rate 100 maxlockage 200")
receivers.restart_chronyd(receiver.line + locked)
pulses.wait_until(pulses.follows_pulses, 60)
time.sleep(10)
pulses.wait_until(lambda: not any(references.watch(pulses.clock, 5)))
print("before:", references.miss.half_width, "ms wide")
with pulses.stepping:
    references.wall_shift.value -= 0 if "control" in sys.argv else 20_000_000
pulses.judge(25)
