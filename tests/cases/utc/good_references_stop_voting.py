"""Servers log their offset from UTC every second, and `status` shows each reference's state (U10,
U3; the cause of swarm seed 64051205).
Trigger: every wall clock of a one-site cluster steps forward by 30 ms. Hosts read on, and chronyd
is sound, but no reference votes until its span is within 5 ms of the usual, and all go on showing
`good`. The control has no step."""

import os
import socket
import struct
import threading
import time
from time import sleep

from net import MS, Net, sys, until, verdict

utc = time.time_ns


def source(port):
    while True:
        request, client = port.recvfrom(500)
        stamp = struct.pack(">Q", ((utc() + 2208988800 * 10**9) << 32) // 10**9)
        port.sendto(
            struct.pack(">BBBbII4s", 0x24, 1, request[2], -20, 0, 33, b"GPS")
            + stamp
            + request[40:48]
            + 2 * stamp,
            client,
        )


with Net([3], hosts=3, flags=["--utc-references", "a1,a2,a3"], remote=False, drift=0) as net:
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("127.0.1.1", 123))
    threading.Thread(target=source, args=[port], daemon=True).start()
    for n, name in enumerate(net.core):
        (net.D / f"c{n}.conf").write_text(
            f"server 127.0.1.1 iburst minpoll 0 maxpoll 0\ncmdport {7320 + n}\nbindcmdaddress"
            f" /\npidfile {net.D}/c{n}.pid\n"
        )
        net.argv[f"c{n}"] = [
            os.environ.get("CHRONYD", "chronyd"),
            "-x",
            "-d",
            "-U",
            "-u",
            "root",
            "-f",
            net.D / f"c{n}.conf",
        ]
        config = net.D / f"{name}.toml"
        config.write_text(
            f'chronyd="127.0.0.1:{7320 + n}"\nleap_list="none"\n' + config.read_text()
        )
    net.start("c0", "c1", "c2", *net.core, *net.hosts)
    net.admin("found", t=15)

    def agreed():
        said = net.status().get("utc") or {}
        return (
            said.get("offset_ns") is not None
            and said["age_ns"] < 10**9
            and all(r["state"] == "good" for r in said["references"])
        )

    def entries():
        return sum(
            line.startswith("c ")
            for log in net.D.glob("c/servers/a1/data/utc/*")
            for line in open(log)
        )

    until(lambda: net.whole() and net.now("ha1") and agreed(), 30, "no healthy cluster with UTC")
    sleep(3)
    for name in [] if sys.argv[1:] == ["control"] else net.core + net.hosts:
        net.jump(name, wall=30 * MS)
    sleep(5)
    before = entries()
    sleep(40)
    logged, said = entries() - before, net.status()["utc"]
    states = [reference["state"] for reference in said["references"]]
    verdict(
        logged < 30 and set(states) == {"good"},
        (
            f"in 40 s, with the host reading at a half-width of {net.width('ha1')} ms, a1 logged"
            f" {logged} entries; the last vote is {said['age_ns'] / 1e9:.0f} s old, and the"
            f" references are {states}"
        ),
    )
