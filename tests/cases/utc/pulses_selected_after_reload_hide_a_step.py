"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound pulse per second, with a sound NTP server to number the
seconds. The wall clock is stepped back by a second, and chronyd finds no majority. It restarts with
`-r`, which waits for a silent name server. Only when it has replaced the NTP server, by one that
soon falls silent, does it select the stored pulses. The control has no `-r`."""

import socket
import sys
import time
from pathlib import Path

import pulses
import references

pulses.pulsing.set()
pulses.follow("server ntp.test minpoll 1 maxpoll 1")
pulses.wait_until(pulses.follows_pulses)
time.sleep(6)
pulses.step_back()
pulses.wait_until(lambda: "no majority" in pulses.LOG.read_text())
time.sleep(3)
pulses.stop()
name_server = socket.socket(type=socket.SOCK_DGRAM)  # never answers
name_server.bind(("127.0.0.53", 53))
Path("resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:1 attempts:1\n")
assert references.sh("mount --bind resolv.conf /etc/resolv.conf").returncode == 0
pulses.CONF.write_text(pulses.CONF.read_text() + "server ntp.invalid\n")
if sys.argv[1:] == ["control"]:
    pulses.start()
else:
    pulses.start("-r")
    pulses.wait_until(lambda: "Loaded dump" in pulses.LOG.read_text(), pause_s=0.01)
    pulses.HOSTS.write_text("127.0.1.2 ntp.test\n")
    pulses.wait_until(pulses.is_synchronized)
    references.Truth.silent[1] = True
pulses.judge(12)
