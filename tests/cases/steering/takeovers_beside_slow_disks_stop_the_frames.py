"""Right: the half-width stays under 5 ms while a majority runs, is connected, and ends each save
within 10 s (C6, C35). A takeover needs no write to a disk (C30).
Trigger: each save takes 4 s, and the steering changes hands every 3 s, for 80 s. The control has
the same disks, and no takeover."""

import signal
import struct
import sys
import time

from verdicts import require_soundness
from world import BIN, MS, World, disorder, raw, verdict

SERVERS, SECONDS, BETWEEN = ["s1", "s2", "s3"], 80, 3
control = "control" in sys.argv
with World() as w:
    signal.alarm(200)
    (w.shm / "disk").write_bytes(bytes(24))
    disk = ["env", f"LD_PRELOAD={BIN}/spanclock-lab-disk.so", f"SPANCLOCK_LAB_DISK={w.shm}/disk"]
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "a"))
    for name in SERVERS:
        w.argv[name] = disk + w.argv[name]
    w.start(*SERVERS)
    w.host("h1", "a")
    w.healthy()
    with open(w.shm / "disk", "r+b") as file:
        file.write(struct.pack("<q", 2000 * MS))  # a save makes two calls of fsync

    takeovers, end = 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        time.sleep(BETWEEN)
        takeovers += not control and w.admin("steer", "transfer").returncode == 0
    span = w.now("h1")
    width = (span[1] - span[0]) / 2 / MS
    still = (raw() - w.events("frame_proposed")[-1]["raw_ns"]) / 1e9
    require_soundness()
    verdict(
        disorder(w.reads)[0],
        f"after {takeovers} takeovers in {SECONDS} s, the last frame is {still:.0f} s old, and the"
        f" host has {width:.2f} ms",
        late=width > 5,
    )
