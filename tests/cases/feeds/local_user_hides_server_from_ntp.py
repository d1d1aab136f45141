"""Right: the agent serves no NTP while a server of its cluster runs beside it (F7), whatever a
local user with no rights does. Else its wall clock follows the time that leans on it.
Trigger: while the server restarts, the user nobody binds its abstract socket for a moment. The
control binds another name."""
import os
import re
import socket
import subprocess
import sys
from time import sleep

from net import Net, until, verdict


def answers():
    got = 0
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(0.2)
        for _ in range(10):
            client.sendto(b"\x23" + bytes(39) + os.urandom(8), ("127.0.0.1", 734))
            try:
                got += len(client.recv(100)) == 48
            except OSError:
                pass
    return got


with Net([3], hosts=1, direct=True, remote=False, burst=0, drift=0) as n:
    config = n.D / "c/hosts/a/agent.toml"
    config.write_text('ntp = "127.0.0.1:734"\n' + config.read_text())
    server = n.D / "a1.toml"  # the others, on software clocks, count as other machines
    server.write_text(re.sub("software_clock=.*\n", "", server.read_text()))
    n.up()
    n.finish()
    until(lambda: answers() == 0, 8, "the agent never saw the server")
    cluster = (n.D / "c/hosts/a/host.keys").read_text().split('cluster = "')[1][:16]
    name = "other" if "control" in sys.argv else f"spanclock-server/{cluster}"
    hold = (
        "import socket, sys; s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM);"
        f" s.bind('\\0{name}'); print(flush=True); sys.stdin.read()"
    )
    n.kill("a1")
    with subprocess.Popen(
        [sys.executable, "-c", hold],
        user=65534,
        group=65534,
        extra_groups=[],
        cwd="/",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as user:
        user.stdout.readline()
        n.start("a1")
        until(n.whole, 15, "the server did not come back")
        sleep(1.5)
        during = answers()
    sleep(5)
    after = answers()
    verdict(
        during or after,
        f"beside a running server, the agent answered {during} of 10 NTP requests while the user"
        f" held the name, and {after} of 10 five seconds after the user had gone",
    )
