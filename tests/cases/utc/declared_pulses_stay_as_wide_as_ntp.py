"""Right: with `pulse_rate = 1`, a reference is as narrow as its pulses (docs/utc.md).
Trigger: at a first setup, only an NTP server with an error of 0.15 s numbers them. In the control
its error is 5 ms."""

import sys
from pathlib import Path

import pulses
import receivers
import references

config = Path("c/servers/s1/server.toml")
config.write_text("pulse_rate = 1\n" + config.read_text())
pulses.pulsing.set()
pulses.follow("server 127.0.1.1 minpoll 0 maxpoll 0")
pulses.wait_until(pulses.follows_pulses)
references.Truth.dispersion[0] = 0.005 if "control" in sys.argv else 0.15
receivers.set_up_anew()
pulses.wait_until(lambda: references.states() == ["good"] and pulses.follows_pulses(), 60)
for _ in range(30):
    wrong, _, refused = references.watch(pulses.clock, 1)
    if wrong or not refused:
        break
print(f"in the last second, reads missed UTC for {wrong:.1f} s, and failed for {refused:.1f} s")
sys.exit(1 if wrong or refused else 0)
