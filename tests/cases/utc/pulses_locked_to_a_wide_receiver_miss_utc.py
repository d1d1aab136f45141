"""Right: a reference is no narrower than what numbers its pulses, so it contains UTC (docs/utc.md).
Trigger: pulses with `rate 10` have a `lock` on a serial receiver, which is 0.1 s late, within its
declared 0.2 s. chronyd starts while the server runs. In the control the pulses have no `rate`."""

import random
import sys
import time

import pulses
import receivers

gauss = random.gauss
random.gauss = lambda mean, sigma: gauss(mean, sigma) - 0.1 * isinstance(mean, float)  # not pulses
rate = "" if "control" in sys.argv else "rate 10"
receiver = receivers.Receiver("GPSA", "delay 0.4 noselect poll 3")
pulses.pulsing.set()
# By default the receiver's last sample may be two pulses old, which is less than its period.
lock = f"lock GPSA maxlockage 20 {rate}"
receivers.restart_chronyd(receiver.line + pulses.REFCLOCK.replace("prefer", lock))
pulses.wait_until(pulses.follows_pulses, 60)
time.sleep(8)
pulses.judge(10)
