"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the one reference follows a sound pulse per second, with a sound NTP server of a pool to
number the seconds. The wall clock is stepped back by a second. chronyd finds no majority, and takes
another server of the pool. It is then restarted at once with `-r`, and is given a third. In the
control it is down for 2 s."""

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

DOWN_S = 2 if sys.argv[1:] == ["control"] else 0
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
        return f"iburst minpoll 1 maxpoll 1\n{pulses}\ndumpdir /run/t/dump{self.count}"


def follows_pulses(n: int) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7320 + n))
        return ask.recv(200)[28:31] == b"SOC"


hosts = Path("hosts")
hosts.write_text("127.0.1.1 ntp.test\n")
assert references.sh("mount --bind hosts /etc/hosts").returncode == 0
references.Truth.dispersion = [0.005] * 3
clock, processes = references.bring_up(PerChronyd(), references="s1", patience_s=30)
end = time.monotonic() + 30
chronyd = processes["c1"]
chronyd.terminate()
chronyd.wait()
conf = Path("0.conf")
conf.write_text(conf.read_text().replace("127.0.1.1 iburst", "ntp.test"))
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
log = Path("pool.log")
chronyd = subprocess.Popen(chronyd.args, env=shimmed, stderr=log.open("w"))
time.sleep(1)
while not follows_pulses(0):
    if time.monotonic() > end:
        print("could not set the scene:", references.sh("tail -n 3 c?.log").stdout)
        sys.exit(2)
    time.sleep(0.2)
time.sleep(6)
hosts.write_text("127.0.1.2 ntp.test\n")
with stepping:
    references.wall_shift.value = -S
end = time.monotonic() + 15
while "replaced" not in log.read_text():
    if time.monotonic() > end:
        print("could not set the scene:", log.read_text())
        sys.exit(2)
    time.sleep(0.1)
time.sleep(3)
hosts.write_text("127.0.1.3 ntp.test\n")
chronyd.terminate()
chronyd.wait()
time.sleep(DOWN_S)
subprocess.Popen([*chronyd.args, "-r"], env=shimmed, stderr=log.open("a"))
wrong, worst, refused = references.watch(clock, 12)
print(
    f"in the 12 s after the restart, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s; the references are {references.states()}"
)
sys.exit(1 if wrong else 0)
