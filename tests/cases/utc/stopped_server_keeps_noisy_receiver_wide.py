"""Right: a reference with a sound receiver is `good` again soon after its server restarts, since no
clock has moved (U14).
Trigger: the receiver's samples saw within 0.5 ms of UTC, as those of a serial line do. The server
is stopped for a minute while chronyd runs on. In the control it is started again at once."""

import random
import sys
import time

import pulses
import receivers
import references

TOOTH_S = 16
gauss = random.gauss


def phase() -> float:
    return time.monotonic() % TOOTH_S / TOOTH_S


random.gauss = lambda mean, _: gauss(mean, 5e-6) + (phase() - 0.5) * 1e-3  # the receiver's error
receiver = receivers.Receiver("GPSA")
receivers.restart_chronyd(receiver.line)
pulses.wait_until(receiver.is_followed, 60)
time.sleep(20)
if not receivers.is_good_within(20):
    sys.exit(2)
pulses.wait_until(lambda: 0.8 < phase() < 0.9)
pulses.processes["s1"].terminate()
pulses.processes["s1"].wait()
time.sleep(0 if "control" in sys.argv else 60)
receivers.start_server()
time.sleep(10)
good = receivers.is_good_within(50)
references.miss(pulses.clock)
moved = "clock_moved" in references.sh("spanclock status --json --config c/admin.toml").stdout
print(f"good within 60 s: {good}; clock_moved: {moved}; ±{references.miss.half_width:.1f} ms")
sys.exit(0 if good else 1)
