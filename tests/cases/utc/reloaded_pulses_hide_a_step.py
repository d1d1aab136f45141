"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound pulse per second, with a sound NTP server to number the
seconds. Its chronyd restarts with `-r`, which reloads its samples, while neither that server nor
the name server answers. The wall clock is stepped back by a second meanwhile. The control has no
`-r`."""

import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import references
from references import S

RELOAD = [] if sys.argv[1:] == ["control"] else ["-r"]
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
with stepping:
    references.wall_shift.value = -S
references.Truth.silent[0] = True
name_server = socket.socket(type=socket.SOCK_DGRAM)  # never answers
name_server.bind(("127.0.0.53", 53))
Path("resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:1 attempts:1\n")
assert references.sh("mount --bind resolv.conf /etc/resolv.conf").returncode == 0
with open("0.conf", "a") as conf:
    conf.write("server ntp.invalid\n")
time.sleep(2)
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen([*chronyd.args, *RELOAD], env=shimmed, stderr=subprocess.DEVNULL)
wrong, worst, refused = references.watch(clock, 16)
print(
    f"in the 16 s after the step, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s; the references are {references.states()}"
)
sys.exit(1 if wrong else 0)
