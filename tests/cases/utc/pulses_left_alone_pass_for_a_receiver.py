"""Right: UTC is contained though the clock was stepped behind chronyd, and at a server's first
start pulses alone can't put it whole seconds off (U1, U7, U16). A refusal is right too.
Trigger: the one reference follows a sound pulse per second. Its sound NTP server came from a
`sourcedir`, as DHCP's do on Debian, and has been taken out again with `chronyc reload sources`. The
wall clock is stepped back by a second. Then the operator gives the server its `chronyd` line and
restarts it, as docs/utc.md says. In the control the NTP server only falls silent, and stays
listed."""

import os
import subprocess
import sys
from pathlib import Path

import pulses
import references

CONTROL = sys.argv[1:] == ["control"]
CHRONYC = Path(os.environ["CHRONYD"]).parent.parent / "bin/chronyc"
LEASE = Path("dhcp/eth0.sources")


def chronyc(command: str) -> str:
    return references.sh(f"{CHRONYC} -n -h /run/t/commands/chronyd.sock {command}").stdout


server = pulses.processes["s1"]
server.kill()
server.wait()
references.forget_measurements()

LEASE.parent.mkdir()
LEASE.write_text("server 127.0.1.1 minpoll 0 maxpoll 0\n")
os.mkdir("commands", 0o700)
pulses.CONF.write_text(pulses.CONF.read_text() + "bindcmdaddress /run/t/commands/chronyd.sock\n")
pulses.follow("sourcedir /run/t/dhcp")
pulses.pulsing.set()
pulses.wait_until(pulses.follows_pulses)

references.Truth.silent[0] = True
if not CONTROL:
    LEASE.unlink()
    chronyc("reload sources")
pulses.step_back()
sources = chronyc("sources")
print(sources)
if ("127.0.1.1" in sources) != CONTROL or not pulses.follows_pulses():
    print("could not set the scene")
    sys.exit(2)
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
pulses.judge(15)
