"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound pulse per second, with a sound NTP server to number the
seconds. Its chronyd restarts, and polls that server with `xleave`. The wall clock is stepped back
by a second in the poll before chronyd's first update. The server is paused from just before the
step until that update. The control has no pause."""

import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import references
from references import S

stepping = threading.Lock()


def receiver(n: int) -> None:
    """Tells chronyd what the wall clock read at the start of each true second, as gpsd does."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        second = (time.time_ns() // S + 1) * S
        time.sleep(max(second - time.time_ns(), 0) / S + 0.001)
        with stepping:
            wall = second + references.wall_shift.value
            fraction = wall % S / S + random.gauss(0, 2e-6)
            sample = wall // S, wall % S // 1000, fraction, 1, 0, 0, 0x534F434B
            try:
                out.sendto(struct.pack("qqdiiii", *sample), f"/run/t/{n}.sock")
            except OSError:
                pass


class PerChronyd:
    """The kit formats the options once for each chronyd."""

    count = 0

    def __format__(self, _: str) -> str:
        self.count += 1
        threading.Thread(target=receiver, args=[self.count], daemon=True).start()
        pulses = f"refclock SOCK /run/t/{self.count}.sock poll 0 filter 1 prefer"
        return f"iburst\n{references.KNOWN_RATE}\n{pulses}\ndumpdir /run/t/dump{self.count}"


def follows_pulses(n: int) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7320 + n))
        return ask.recv(200)[28:31] == b"SOC"


def last_offset() -> bytes:
    """Of the NTP server, which is chronyd's second source or its first."""
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        for index in (0, 1):
            request = bytes([6, 1, 0, 0, 0, 15]).ljust(20, b"\0") + struct.pack(">I", index)
            ask.sendto(request.ljust(104, b"\0"), ("127.0.0.1", 7320))
            reply = ask.recv(200)
            if reply[54:56] == bytes(2):
                return reply[64:76]
    return b""


Path("source.conf").write_text(
    "local stratum 1\nallow\nport 1123\ncmdport 0\nbindcmdaddress /\npidfile /run/t/source.pid\n"
)
source = [os.environ.get("CHRONYD", "chronyd"), "-x", "-d", "-U", "-u", "root"]
subprocess.Popen([*source, "-f", "/run/t/source.conf"], stderr=subprocess.DEVNULL)
references.Truth.dispersion = [0.005] * 3
clock, processes = references.bring_up(PerChronyd(), references="s1", patience_s=30)
end = time.monotonic() + 30
while not follows_pulses(0):
    if time.monotonic() > end:
        print("could not set the scene:", references.sh("tail -n 3 c?.log").stdout)
        sys.exit(2)
    time.sleep(0.2)
time.sleep(6)
chronyd = processes["c1"]
chronyd.terminate()
chronyd.wait()
options = "port 1123 xleave minpoll 3 maxpoll 3 mindelay 0.01"
Path("0.conf").write_text(Path("0.conf").read_text().replace("iburst", options))
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(chronyd.args, env=shimmed, stderr=subprocess.DEVNULL)
time.sleep(3)
before = last_offset()
while last_offset() == before:
    time.sleep(0.05)
time.sleep(11)  # chronyd drops the first interleaved answer
if sys.argv[1:] != ["control"]:
    processes["s1"].send_signal(signal.SIGSTOP)
with stepping:
    references.wall_shift.value = -S
before = last_offset()
while last_offset() == before:
    time.sleep(0.05)
processes["s1"].send_signal(signal.SIGCONT)
wrong, worst, refused = references.watch(clock, 12)
print(
    f"in the 12 s after the update, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s; the references are {references.states()}"
)
sys.exit(1 if wrong else 0)
