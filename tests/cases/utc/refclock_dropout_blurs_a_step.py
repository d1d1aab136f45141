"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: the chronyds follow a sound reference clock, which gives three samples of a poll and then
none for six polls, as a receiver does that loses its fix. The wall clocks are stepped by 50 ms
early in that pause. The control has the same step, but the pause begins with a whole poll."""

import random
import socket
import struct
import sys
import threading
import time

import references
from references import S

POLL_S = 2
LEFT_OVER = 0 if sys.argv[1:] == ["control"] else 3


def last_update(n: int) -> bytes:
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7320 + n))
        return ask.recv(200)[56:68]


class Receiver:
    """Gives chronyd the wall clock's true error, as gpsd does."""

    def __init__(self, n: int) -> None:
        self.n = n
        self.out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.losing, self.lost, self.found = (threading.Event() for _ in range(3))
        threading.Thread(target=self.run, daemon=True).start()

    def sample(self) -> None:
        shift = references.wall_shift.value
        wall = time.time_ns() + shift
        words = wall // S, wall % S // 1000, random.gauss(-shift / S, 2e-6), 0, 0, 0, 0x534F434B
        try:
            self.out.sendto(struct.pack("qqdiiii", *words), f"/run/t/{self.n}.sock")
        except OSError:
            pass
        time.sleep(POLL_S / 6)

    def run(self) -> None:
        while not self.losing.is_set():
            self.sample()
        before = last_update(self.n)
        while last_update(self.n) == before:
            self.sample()
        for _ in range(LEFT_OVER):
            self.sample()
        self.lost.set()
        self.found.wait()
        while True:
            self.sample()


class PerChronyd:
    """The kit formats the options once for each chronyd."""

    def __format__(self, _: str) -> str:
        receivers.append(Receiver(len(receivers)))
        return f"noselect\nrefclock SOCK /run/t/{receivers[-1].n}.sock poll 1 delay 0.001"


receivers: list[Receiver] = []
clock, _ = references.bring_up(PerChronyd(), patience_s=30)
for receiver in receivers:
    receiver.losing.set()
if not all(receiver.lost.wait(10) for receiver in receivers):
    sys.exit(2)
references.wall_shift.value = -50_000_000
time.sleep(5 * POLL_S)
for receiver in receivers:
    receiver.found.set()
wrong, worst, refused = references.watch(clock, 6 * POLL_S)
print(
    f"once the receivers were back, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s"
)
sys.exit(1 if wrong else 0)
