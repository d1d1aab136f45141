"""Right: the agent serves NTP unless a server of its cluster runs beside it (F6, F7), whatever a
local user with no rights does.
Trigger: the user nobody binds the abstract socket `spanclock-server/CLUSTER-ID`; the id is on the
page, which all may read. `control` leaves that out."""
import os
import socket
import subprocess as sp

from net import Net, sys, until, verdict


def answers():
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.settimeout(0.3)
    got = 0
    for _ in range(10):
        s.sendto(b"\x23" + bytes(39) + os.urandom(8), ("127.0.0.1", 7345))
        try:
            got += len(s.recv(100)) == 48
        except OSError:
            pass
    return got


# servers on software clocks count as other machines
with Net([3], hosts=1, direct=True, remote=False, burst=1) as n:
    config = n.D / "c/hosts/a/agent.toml"
    config.write_text('ntp = "127.0.0.1:7345"\n' + config.read_text())
    n.up()
    until(lambda: answers() == 10, 5, "no NTP to begin with")
    cluster = (n.D / "c/hosts/a/host.keys").read_text().split('cluster = "')[1][:16]
    until(
        lambda: int(cluster, 16).to_bytes(8, "little") in (n.M / "ha1.page").read_bytes(),
        1,
        "the id is not on the page",
    )
    name = "other" if "control" in sys.argv else f"spanclock-server/{cluster}"
    hold = (
        "import socket, time; s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM);"
        f" s.bind('\\0{name}'); print(flush=True); time.sleep(20)"
    )
    user = sp.Popen(
        ["/usr/bin/python3", "-c", hold],
        user=65534,
        group=65534,
        extra_groups=[],
        cwd="/",
        stdout=sp.PIPE,
    )
    user.stdout.readline()
    got = answers()
    user.kill()
    user.wait()
    verdict(
        False,
        (
            f"{got} of 10 NTP requests are answered; the agent's last line:"
            f" {(n.D / 'ha1.log').read_text().splitlines()[-1]}"
        ),
        late=got < 10,
    )
