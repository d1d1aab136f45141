"""Right: without a key, a replayed packet causes no change (S2), and a change takes effect once.

Trigger: a site was once declared unmasked, and that was withdrawn. Later every machine reboots
with the disks of `init`, a new era is begun, and the network repeats one datagram of the first
command. The control leaves that datagram out.
"""

import socket
import sys
import time

import net

ADMIN_REQUEST, ASK_CHANGE = 4, 2


def unmasked(w):
    return w.status()["settings"]["unmasked_sites"]


with net.Net([3], hosts=1, direct=True, remote=False, burst=0) as w:
    disks = {name: w.state(name).read_bytes() for name in w.core}
    w.up()
    w.finish()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        tap.bind(("lo", 0))
        net.until(lambda: w.admin("settings", "set", "--unmasked-site", "a") == 0, 5, "no change")
        for _ in range(10_000):
            packet = tap.recv(2048)
            if len(packet) > 60 and (packet[29], packet[58]) == (ADMIN_REQUEST, ASK_CHANGE):
                break
        else:
            sys.exit(2)
    net.until(lambda: w.admin("settings", "set", "--no-unmasked-site", "a") == 0, 5, "no change")
    w.off(*w.core, *w.hosts)
    (w.M / "ha1.page").unlink()
    for name, disk in disks.items():
        w.disk(name, disk)
    w.start(*w.core, *w.hosts)
    net.until(lambda: w.status().get("steerer"), 20, "no steerer")
    net.until(lambda: w.admin("recover", "--no-host-survived", "--yes", t=20) == 0, 30, "recover")
    net.until(lambda: w.whole() and not unmasked(w), 40, "not back")
    if "control" not in sys.argv:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            to = socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24], "big")
            out.sendto(packet[28:], to)
    time.sleep(2)
    net.verdict(unmasked(w), f"with no command given, the unmasked sites are {unmasked(w)}")
