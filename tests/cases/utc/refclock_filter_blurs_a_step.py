"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the chronyds follow a sound reference clock, as with GPS or a cloud's PHC, and the wall
clocks are stepped by 50 ms a third of the way through one of its polls. The control makes no
step."""

import random
import socket
import struct
import sys
import threading
import time

import references
from references import S

control = sys.argv[1:] == ["control"]
POLL_S = 8
stepping = threading.Lock()


def receiver(n):
    """Gives chronyd the wall clock's true error four times a second, as gpsd does."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        time.sleep(0.25)
        with stepping:
            shift = references.wall_shift.value
            wall = time.time_ns() + shift
            sample = (
                wall // S,
                wall % S // 1000,
                random.gauss(-shift / S, 2e-6),
                0,
                0,
                0,
                0x534F434B,
            )
            try:
                out.sendto(struct.pack("qqdiiii", *sample), f"/run/t/{n}.sock")
            except OSError:
                pass


class PerChronyd:
    """The kit formats the options once for each chronyd."""

    count = 0

    def __format__(self, _):
        self.count += 1
        threading.Thread(target=receiver, args=[self.count], daemon=True).start()
        return f"noselect\nrefclock SOCK /run/t/{self.count}.sock poll 3 delay 0.001"


def last_update():
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7320))
        return ask.recv(200)[56:68]


clock, _ = references.bring_up(PerChronyd(), patience_s=75)
for _ in range(2):
    before = last_update()
    while last_update() == before:
        time.sleep(0.02)
time.sleep(POLL_S * 0.3)
if not control:
    with stepping:
        references.wall_shift.value = -50_000_000
wrong, worst, refused = references.watch(clock, 3 * POLL_S)
print(
    f"in the {3 * POLL_S} s after the step, reads missed UTC for {wrong:.1f} s, by up to "
    f"{worst:.1f} ms, and were refused for {refused:.1f} s"
)
sys.exit(1 if wrong else 0)
