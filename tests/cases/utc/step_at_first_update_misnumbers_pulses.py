"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound pulse per second, with a sound NTP server to number the
seconds. Its chronyd restarts. Within a few milliseconds of its first update, the wall clock is
stepped back by a second, and that server falls silent. In the control that is 0.3 s later."""

import sys
import time

import pulses
import references

pulses.pulsing.set()
pulses.follow("server 127.0.1.1 minpoll 1 maxpoll 1")
pulses.wait_until(pulses.is_synchronized, pause_s=0.0005)
if sys.argv[1:] == ["control"]:
    time.sleep(0.3)
pulses.step_back()
references.Truth.silent[0] = True
pulses.judge(14)
