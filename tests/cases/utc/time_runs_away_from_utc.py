"""While most references agree, cluster time leans toward UTC at 0.05 ms a second or more (U3,
docs/utc.md).
Trigger: no fault. The three servers' oscillators are 90 ppm slow, within the 100 ppm that is
assumed, their LAN has 0.1 ms of jitter, and UTC is ahead. In the control the oscillators are 90 ppm
fast, which helps."""

import os
import socket
import struct
import threading
import time
from time import sleep

from net import MS, Net, raw, sys, until, verdict

PPM = float(os.environ.get("PPM_OFF", 90 if sys.argv[1:] == ["control"] else -90))
JITTER_US = int(os.environ.get("JITTER_US", 100))


def utc():
    return time.time_ns() + 40 * MS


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


with Net([3], hosts=1, flags=["--utc-references", "a1,a2,a3"], remote=False, drift=0) as net:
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
        net.rate(name, PPM)
    net.link(net.core, net.core, 1, JITTER_US)
    net.start("c0", "c1", "c2", *net.core, *net.hosts)
    net.admin("found", t=15)

    def agreed():
        said = net.status().get("utc") or {}
        return (
            said.get("offset_ns") is not None
            and said["age_ns"] < 10**9
            and all(r["state"] == "good" for r in said["references"])
        )

    def behind():
        return utc() - sum(net.now("ha1")) // 2, raw()

    until(lambda: net.whole() and net.now("ha1") and agreed(), 30, "no healthy cluster with UTC")
    sleep(5)
    first = behind()
    for _ in range(12):
        sleep(5)
        until(agreed, 1, "the references stopped agreeing")
    last = behind()
    rate = (abs(first[0]) - abs(last[0])) / (last[1] - first[1]) * 1000
    verdict(
        rate < 0.045,
        (
            f"with three good references and oscillators at {PPM:+.0f} ppm, cluster time went from"
            f" {first[0] / MS:.2f} to {last[0] / MS:.2f} ms behind UTC in 60 s: {rate:+.3f} ms a"
            f" second toward it (half-width {net.width('ha1')} ms)"
        ),
    )
