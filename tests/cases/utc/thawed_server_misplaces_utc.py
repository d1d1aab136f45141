"""Right: the interval contains UTC while the references' chronyds are sound (U1), also after a
freeze that the servers' wall clocks show (docs/clocks.md).
Trigger: the site's three servers are frozen for 0.1 s, and their wall clocks are set right. It is
tried up to 40 times, since chronyd must answer just as the doubt about the step ends. In the
control they are only paused."""

import ctypes
import os
import signal
import socket
import struct
import sys
import threading
import time

from net import LIB, MS, Net, until, verdict

TRIES = 40


def source(port: socket.socket) -> None:
    while True:
        request, client = port.recvfrom(500)
        stamp = struct.pack(">Q", ((time.time_ns() + 2208988800 * 10**9) << 32) // 10**9)
        head = struct.pack(">BBBbII4s", 0x24, 1, request[2], -20, 0, 33, b"GPS")
        port.sendto(head + stamp + request[40:48] + 2 * stamp, client)


def miss_ms() -> float | None:
    """By how much a read misses UTC, or None if it is refused."""
    utc, before = (ctypes.c_int64 * 2)(), time.time_ns()
    if not net.now("ha1") or LIB.spanclock_now_utc(net.handles["ha1", "cluster"], utc):
        return None
    return max(utc[0] - time.time_ns(), before - utc[1], 0) / MS


with Net([3], hosts=3, flags=["--utc-references", "a1"], remote=False, burst=0, drift=0) as net:
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("127.0.1.1", 123))
    threading.Thread(target=source, args=[port], daemon=True).start()
    (net.D / "c.conf").write_text(
        "server 127.0.1.1 iburst minpoll 0 maxpoll 0\ncmdport 7320\nbindcmdaddress /\n"
        f"pidfile {net.D}/c.pid\n"
    )
    chronyd = os.environ.get("CHRONYD", "chronyd")
    net.argv["c"] = [chronyd, "-x", "-d", "-U", "-u", "root", "-f", net.D / "c.conf"]
    config = net.D / "a1.toml"
    config.write_text('chronyd="127.0.0.1:7320"\nleap_list="none"\n' + config.read_text())
    net.start("c", *net.core, *net.hosts)
    net.admin("found", t=15)

    for tries in range(1, TRIES + 1):
        until(lambda: miss_ms() is not None and net.width("ha1") < 20, 30, "no UTC")
        if sys.argv[1:] == ["control"]:
            net.sig(signal.SIGSTOP, *net.core)
            time.sleep(0.1)
            net.sig(signal.SIGCONT, *net.core)
        else:
            net.freeze(net.core, 0.1)
        end = time.monotonic() + 1
        while time.monotonic() < end:
            if miss := miss_ms():
                verdict(True, f"after freeze {tries}, a read missed UTC by {miss:.0f} ms")
            time.sleep(0.005)
    verdict(False, f"no read missed UTC in {TRIES} tries")
