"""Right: without a key, a replayed packet causes no change (S2), and a refused command has done
nothing (O2).
Trigger: `settings set --feature-level 4` is refused (exit 1) while a server is down. It comes back,
and ONE datagram of the refused command comes again; the level then rises, which can't be
undone (O26). `control` leaves that out. The command and a1 are of 0.6.0, or the level would rise
to 5 by itself. It does once a1 is upgraded, and the datagram then comes once more."""
import os
import socket
import subprocess as sp
from time import sleep

from net import Net, sys, until, verdict

with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    old = os.environ["LAST_RELEASE"] + "/build/bin/"
    upgraded = n.argv["a1"]
    n.argv["a1"] = [old + "spanclock-server" if str(word).endswith("/spanclock-server") else word
                    for word in upgraded]
    n.up()

    def level():
        return n.status().get("settings", {}).get("feature_level")

    until(lambda: level() == 3, 1, "not at level 3")
    n.kill("a3")
    sleep(2)
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.bind(("lo", 0))
    tap.settimeout(5)
    command = sp.Popen(
        [
            old + "spanclock",
            "settings",
            "set",
            "--feature-level",
            "4",
            "--config",
            n.D / "c/admin.toml",
        ],
        stderr=sp.DEVNULL,
    )
    while not (len(p := tap.recv(2048)) > 60 and p[9] == 17 and p[29] == 4 and p[58] == 2):
        pass
    until(lambda: command.wait() == 1, 0.1, "the command was not refused")
    n.start("a3")
    sleep(15)

    def level_after_replay():
        if "control" not in sys.argv:
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(
                p[28:], (socket.inet_ntoa(p[16:20]), p[22] << 8 | p[23])
            )
        sleep(2)
        return level()

    levels = [level_after_replay()]
    n.kill("a1")
    n.argv["a1"] = upgraded
    n.start("a1")
    until(lambda: level() == 5, 20)
    levels.append(level_after_replay())
    verdict(levels != [3, 5], f"the command was refused; later the feature levels are {levels}")
