"""Right: a dead host is listed as silent, and `status --check` fails (O22, O7), whatever packets
are replayed (S2).
Trigger: with no key, one old request of the host is sent again every 3 s after its agent has died.
`control` leaves that out."""
import json
import socket
from time import sleep

from net import Net, sys, verdict

with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    for h in n.hosts:
        n.argv[h] += ["--name", h]
    n.up()
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.bind(("lo", 0))
    tap.settimeout(10)
    # a request with ha1's card
    while not ((p := tap.recv(2048))[9] == 17 and p[29:30] == b"\1" and b"\3\0ha1" in p):
        pass
    tap.close()
    n.kill("ha1")
    for _ in range(15):
        if "control" not in sys.argv:
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(
                p[28:], (socket.inet_ntoa(p[16:20]), p[22] << 8 | p[23])
            )
        sleep(3)
    host = next(
        h
        for h in json.loads(n.cli("hosts", "--all", "--json").stdout)["hosts"]
        if h["name"] == "ha1"
    )
    verdict(
        host["state"] != "silent",
        (
            f"45 s after its agent died, ha1 reads {n.width('ha1')} ms wide; `hosts` says"
            f" {host['state']}, {host['half_width_ns'] / 1e6:.2f} ms; `status --check` exits"
            f" {n.cli('status', '--check').returncode}"
        ),
    )
