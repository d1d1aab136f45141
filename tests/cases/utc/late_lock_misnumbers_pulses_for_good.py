"""Right: a reference is no narrower than what numbers its pulses, so it contains UTC (U1).
Trigger: pulses with `rate 10` have a `lock` on a serial receiver, which is 0.1 s late, within its
declared 0.2 s. The receiver gets its first fix 34 s after chronyd's start, so it has counted as
dead. In the control it has one from the start."""

import random
import sys
import time

import pulses
import receivers
import references

gauss = random.gauss
random.gauss = lambda mean, sigma: gauss(mean, sigma) - 0.1 * isinstance(mean, float)  # not pulses
receiver = receivers.Receiver("GPSA", "delay 0.4 noselect poll 4")
if "control" not in sys.argv:
    receiver.works.clear()
pulses.pulsing.set()
locked = pulses.REFCLOCK.replace("prefer", "lock GPSA rate 10 maxlockage 200")
receivers.restart_chronyd(receiver.line + locked)
time.sleep(34)
receiver.works.set()
pulses.wait_until(pulses.follows_pulses, 60)
print("until the receiver's first poll has long passed:", references.watch(pulses.clock, 25))
pulses.judge(20)
