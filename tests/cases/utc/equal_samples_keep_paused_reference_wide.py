"""Right: the doubt of a `refclock` ends when the server sees chronyd notice a jump, and then take
two measurements with no move of the clock (U7, docs/utc.md).
Trigger: chronyd follows a receiver that gives the whole time. The machine loses 20 s in a pause, so
UTC and the wall clock gain that on the raw oscillator, and chronyd notices the jump.
The wall clock is an hour ahead, so chronyd's replies round all samples alike. In the control it
is right."""

import json
import os
import random
import socket
import struct
import sys
import threading
import time
from pathlib import Path

import references
from references import S

CONTROL = sys.argv[1:] == ["control"]
POOLS = ""
noise_s = 2e-6
WALL_AHEAD = 0 if CONTROL else 3600 * S
stepping = threading.Lock()


def receiver() -> None:
    """Tells chronyd how far the wall clock is from UTC, as gpsd does."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        time.sleep(0.05)
        with stepping:
            shift = references.wall_shift.value
            wall = time.time_ns() + shift
            offset = (references.Truth.shift - shift) / S + random.gauss(0, noise_s)
            sample = wall // S, wall % S // 1000, offset, 0, 0, 0, 0x534F434B
            try:
                out.sendto(struct.pack("qqdiiii", *sample), "/run/t/gps.sock")
            except OSError:
                pass


class PerChronyd:
    """The kit formats the options once for each chronyd."""

    count = 0

    def __format__(self, _: str) -> str:
        self.count += 1
        refclock = "refclock SOCK /run/t/gps.sock poll 0 delay 0.001 prefer"
        return f"noselect\n{refclock}\n{POOLS}" if self.count == 1 else "iburst"


def state() -> str:
    status = json.loads(references.sh("spanclock status --json --config c/admin.toml").stdout)
    return status["utc"]["references"][0]["state"] if status.get("utc") else "unknown"


def becomes_good() -> bool:
    end = time.monotonic() + 20
    while state() != "good":
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


Path("hosts").write_text("".join(f"127.0.1.{n} {'ab'[n > 4]}.test\n" for n in range(1, 9)))
assert references.sh("mount --bind hosts /etc/hosts").returncode == 0
for n in range(4, 9):
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind((f"127.0.1.{n}", 123))
    threading.Thread(target=references.source, args=[0, port], daemon=True).start()
threading.Thread(target=receiver, daemon=True).start()
references.wall_shift.value = WALL_AHEAD
references.bring_up(PerChronyd(), references="s1", patience_s=40)
noise_s = float(os.environ.get("NOISE_S", noise_s))
for pause in range(1, 4):
    time.sleep(4)
    if not becomes_good():
        print("could not set the scene: s1 is", state())
        sys.exit(2)
    with stepping:
        references.Truth.shift += 20 * S
        references.wall_shift.value += 20 * S
    time.sleep(2)
    if not becomes_good():
        print(f"22 s after pause {pause}, the reference is still {state()}")
        sys.exit(1)
print("the reference was good again after each of three pauses")
