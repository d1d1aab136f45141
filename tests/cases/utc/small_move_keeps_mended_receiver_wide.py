"""Right: a reference whose source has been mended is good again within a few of chronyd's polls
(U3, U7).
Trigger: a receiver that gives the whole time was 2 s wrong. The operator mends it and restarts
chronyd. Before chronyd's first update, the wall clock moves by 2 ms. In the control it doesn't."""

import json
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable

import references
from references import S

error_s = 2.0


def receiver() -> None:
    """Tells chronyd how far the wall clock is from the receiver's time, as gpsd does."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        time.sleep(0.1)
        shift = references.wall_shift.value
        wall, offset = time.time_ns() + shift, error_s - shift / S + random.gauss(0, 2e-6)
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
        if self.count == 1:
            return "noselect\nrefclock SOCK /run/t/gps.sock poll 0 delay 0.001"
        return "iburst minpoll 0 maxpoll 0"


def state() -> str:
    status = json.loads(references.sh("spanclock status --json --config c/admin.toml").stdout)
    return next(one["state"] for one in status["utc"]["references"] if "s1" in one.values())


def comes(test: Callable[[], bool], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


threading.Thread(target=receiver, daemon=True).start()
clock, processes = references.bring_up(PerChronyd())
if not comes(lambda: state() == "outvoted", 15):
    print("could not set the scene: s1 is", state())
    sys.exit(2)
chronyd = processes["c1"]
chronyd.terminate()
chronyd.wait()
error_s = 0.0
time.sleep(1)
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(chronyd.args, env=shimmed, stderr=subprocess.DEVNULL)
time.sleep(0.5)
if sys.argv[1:] != ["control"]:
    references.wall_shift.value = -S // 500
good = comes(lambda: state() == "good", 30)
print("after the mending, the reference is", state())
sys.exit(0 if good else 1)
