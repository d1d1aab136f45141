"""Right: a stop that `member wait-to-stop` allows leaves a majority that can steer, as in
followers_cut_apart_look_healthy (B2, O33).
Trigger: s2 and s3 can't reach each other, and the disk of s1 fails, so it is to be stopped. It
still steers, and the host is narrow. In the control its disk is sound."""

import struct
import subprocess
import sys

from world import BIN, World, until, verdict

with World(relayed=True) as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    disk = w.shm / "disk"
    disk.write_bytes(bytes(24))
    preload = [f"LD_PRELOAD={BIN}/spanclock-lab-disk.so", f"SPANCLOCK_LAB_DISK={disk}"]
    w.argv["s1"] = ["env", *preload, *w.argv["s1"]]
    w.start("s1", "s2", "s3")
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    w.cut(["s2"], ["s3"])
    until(lambda: "link is cut" in str(w.status().get("warnings")), 10, "no cut is seen")
    if sys.argv[1:] != ["control"]:
        with open(disk, "r+b") as file:
            file.write(struct.pack("<qqq", 0, 1, 0))
        until(lambda: "disk" in str(w.status().get("waits")), 15, "the disk doesn't fail")
    until(lambda: w.status().get("steerer") == "s1", 5, "s1 no longer steers")
    w.procs["hook"] = hook = subprocess.Popen(
        [BIN / "spanclock", "member", "wait-to-stop", "s1", "--config", w.dir / "prod/admin.toml"]
    )
    if not until(lambda: hook.poll() is not None, 14):
        verdict(False, "s1 still waits")
    before = w.now("h1")
    w.kill("s1")
    steerer = until(lambda: w.status().get("steerer"), 16)
    after = w.now("h1")
    verdict(
        not steerer,
        f"`wait-to-stop` exits {hook.returncode}; 16 s after the stop the steerer is {steerer}, "
        f"and the host has gone from {(before[1] - before[0]) / 2e6:.2f} "
        f"to {(after[1] - after[0]) / 2e6:.2f} ms",
    )
