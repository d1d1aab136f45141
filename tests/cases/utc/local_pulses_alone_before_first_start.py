"""Right: UTC is contained, or refused, though chronyd has no source of the whole time (U1, U7).
Trigger: chronyd has only a sound pulse per second and `local`, on a wall clock that is 2 s slow.
The server then starts for the first time since the boot. The control's wall clock is right."""

import os
import subprocess
import sys

import pulses
import references

server = pulses.processes["s1"]
server.kill()
server.wait()
references.forget_measurements()
if sys.argv[1:] != ["control"]:
    references.wall_shift.value = -2 * references.S
pulses.pulsing.set()
pulses.follow("local stratum 10")
pulses.wait_until(pulses.follows_pulses)
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
pulses.judge(12)
