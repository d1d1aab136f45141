"""Right: UTC is contained though chronyd's time moves behind its server (U1, U7).
Trigger: the one reference follows a sound pulse per second, on a wall clock that is 2 s slow. While
its server is down, its NTP server falls silent, and chronyd restarts with `local`. So it numbers
the pulses by the wall clock, which looks like a mended receiver. The control has no `local`."""

import os
import subprocess
import sys
import time

import pulses
import references

pulses.pulsing.set()
pulses.stop()
references.wall_shift.value = -2 * references.S
pulses.follow("server 127.0.1.1 iburst minpoll 0 maxpoll 0")
pulses.wait_until(pulses.follows_pulses)
time.sleep(6)
server = pulses.processes["s1"]
server.terminate()
server.wait()
references.Truth.silent[0] = True
pulses.stop()
if sys.argv[1:] != ["control"]:
    pulses.CONF.write_text(pulses.CONF.read_text() + "local stratum 10\n")
pulses.start()
time.sleep(6)
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
pulses.judge(12)
