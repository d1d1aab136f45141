"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound NTP server that it polls rarely, beside one of a pool.
The wall clock is stepped back by a second. chronyd finds no majority, and takes another server of
the pool. It is restarted at once with `-r`, and selects the first server's stored samples. Then a
sound pulse per second begins. In the control chronyd is down for 2 s."""

import sys
import time

import pulses
import references

pulses.HOSTS.write_text("127.0.1.2 ntp.test\n")
pulses.follow("server 127.0.1.1 iburst prefer\nserver ntp.test minpoll 1 maxpoll 1")
pulses.wait_until(pulses.is_synchronized)
time.sleep(8)
pulses.HOSTS.write_text("127.0.1.3 ntp.test\n")
references.Truth.silent[0] = True
pulses.step_back()
pulses.wait_until(lambda: "replaced" in pulses.LOG.read_text())
time.sleep(3)
pulses.HOSTS.write_text("127.0.1.4 ntp.test\n")
pulses.stop()
time.sleep(2 if sys.argv[1:] == ["control"] else 0)
pulses.start("-r")
pulses.pulsing.set()
pulses.wait_until(pulses.follows_pulses)
pulses.judge(10)
