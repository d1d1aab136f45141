"""Right: UTC is contained, or refused, though a machine's clock is slewed behind a chronyd that
follows pulses (U1, U7).
Trigger: the one reference has `rate 100`, which `pulse_rate` declares. While its sources are away,
another daemon slews the wall clock back by 5.15 ms, at 117 ppm. Then the pulses return. In the
control the clock is stepped by as much."""

import sys
import time
from pathlib import Path

import pulses
import receivers
import references

MOVE = 5_150_000
SLEW_S = MOVE / 117_000
config = Path("c/servers/s1/server.toml")
config.write_text("pulse_rate = 100\n" + config.read_text())
pulses.processes["s1"].terminate()
pulses.processes["s1"].wait()
receivers.start_server()
references.Truth.dispersion[0] = 0.0005
pulses.REFCLOCK = pulses.REFCLOCK.replace("prefer", "prefer rate 100")
pulses.pulsing.set()
pulses.follow("server 127.0.1.1 minpoll 0 maxpoll 0")
pulses.wait_until(lambda: pulses.follows_pulses() and references.states() == ["good"], 60)
pulses.wait_until(lambda: not references.watch(pulses.clock, 20)[0])

references.Truth.silent[0] = True
pulses.pulsing.clear()
time.sleep(1.2)  # the last pulse is on its way
last, began = pulses.tracking()[56:68], time.monotonic()
while (share := (time.monotonic() - began) / SLEW_S) < 1:
    references.wall_shift.value = -int(MOVE * (1 if "control" in sys.argv else share))
    time.sleep(0.002)
pulses.pulsing.set()
pulses.wait_until(lambda: pulses.follows_pulses() and pulses.tracking()[56:68] != last, 60)
pulses.judge(25)
