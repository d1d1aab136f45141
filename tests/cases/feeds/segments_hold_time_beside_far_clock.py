"""Right: ClockBound's segments hold cluster time, wider by the system clock's distance from it and
no more (F3).
Trigger: the host's system clock is steady, but a second behind cluster time. In the control it is
0.1 s behind."""

import struct
import sys
import time

from world import MS, World, until, verdict

BEHIND = 100 * MS if sys.argv[1:] == ["control"] else 1000 * MS


def bound() -> int | None:
    """The half-width, without the drift that a reader adds. Nothing means "unknown"."""
    segment = (w.shm / "clockbound" / "shm0").read_bytes()
    if len(segment) < 72 or struct.unpack_from("<i", segment, 68)[0] != 1:
        return None
    return int(struct.unpack_from("<q", segment, 48)[0])


def is_right() -> bool:
    before, half_width, wall, after = w.now("h1"), bound(), time.time_ns(), w.now("h1")
    return (
        half_width is not None
        and wall + half_width >= before[0]
        and wall - half_width <= after[1]
        and half_width < BEHIND + 150 * MS
    )


with World() as w:
    w.software_clocks()
    w.init({"s1": "east"})
    w.jump("s1", wall=BEHIND)
    w.start("s1")
    w.clock_file = None  # the host has the machine's own clocks
    config = w.dir / "prod/hosts/east/agent.toml"
    config.write_text(f'clockbound_dir = "{w.shm}/clockbound"\n' + config.read_text())
    w.host("h1", "east")
    until(lambda: w.now("h1") and (w.shm / "clockbound" / "shm0").exists(), 20, "no span")
    until(bound, 10)
    wrong = 0
    for _ in range(200):
        wrong += not is_right()
        time.sleep(0.01)
    last = bound()
verdict(wrong, f"{wrong} of 200 intervals were unknown, wrong or too wide; the last bound: {last}")
