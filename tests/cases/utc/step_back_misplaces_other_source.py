"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: each chronyd has three sound NTP sources. The wall clocks are stepped back by 5 s just
after the two that are not selected were polled. Once the selected one has shown the step, chronyd
turns to one of them, whose measurement is from before. The control steps them by 0.5 s."""

import socket
import sys
import threading
import time

import references
from references import S, Truth

STEP = -S // 2 if sys.argv[1:] == ["control"] else -5 * S
POLL = "iburst minpoll 3 maxpoll 3"


class OtherSource(socket.socket):
    """It comes up late, so that it is polled between the polls of the first."""

    def __init__(self, n: int) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.bind((f"127.0.2.{n + 1}", 123))
        self.polls = 0
        Truth.error.append(0)
        Truth.dispersion.append(0.002)
        Truth.silent.append(True)
        self.n = len(Truth.silent) - 1
        threading.Thread(target=references.source, args=[self.n, self], daemon=True).start()

    def recvmsg(self, *sizes: int) -> tuple[bytes, list[tuple[int, int, bytes]], int, object]:
        request = super().recvmsg(*sizes)
        self.polls += 1
        Truth.silent[self.n] = self.polls <= 2
        return request


class PerChronyd:
    """The kit formats the options once for each chronyd."""

    def __format__(self, _: str) -> str:
        others.extend([OtherSource(len(others)), OtherSource(len(others) + 1)])
        return POLL + "".join(f"\nserver {one.getsockname()[0]} {POLL}" for one in others[-2:])


others: list[OtherSource] = []
clock, _ = references.bring_up(PerChronyd())
end = time.monotonic() + 30
while min(source.polls for source in others) < 7:
    if time.monotonic() > end:
        sys.exit(2)
    time.sleep(0.02)
time.sleep(0.1)
references.wall_shift.value = STEP
wrong, worst, refused = references.watch(clock, 20)
print(
    f"in the 20 s after the step, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s"
)
sys.exit(1 if wrong else 0)
