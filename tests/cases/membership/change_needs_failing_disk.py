"""Right: a change that would leave no working majority waits, and frames go on (O8, B2).
Trigger: s3's disk has failed for 5 s, as `status` shows, and `member remove s2` is run; the new
majority is s1 and s3.
The control removes s3."""

import struct
import sys
import time

from world import BIN, MS, World, raw, until, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    disk = w.shm / "disk"
    disk.write_bytes(bytes(24))
    w.argv["s3"] = [
        "env",
        f"LD_PRELOAD={BIN}/spanclock-lab-disk.so",
        f"SPANCLOCK_LAB_DISK={disk}",
    ] + w.argv["s3"]
    w.start("s1", "s2", "s3")
    w.healthy()
    w.host("h1", "a")
    assert w.admin("steer", "transfer", "s1").returncode == 0
    with open(disk, "r+b") as file:
        file.write(struct.pack("<qq", 0, 1))
    until(
        lambda: any("disk" in x["why"] for x in w.status()["waits"]),
        15,
        "the disk's failure is not shown",
    )
    time.sleep(5)
    done = w.admin("member", "remove", "s3" if control else "s2", "--timeout", 5)
    print("member remove exits", done.returncode, done.stderr.strip())
    mend = w.admin("member", "remove", "s3", "--timeout", 5)
    print("member remove s3 exits", mend.returncode, mend.stderr.strip())
    time.sleep(15)
    span = w.now("h1")
    width, still = (span[1] - span[0]) / 2 / MS, (
        raw() - w.events("frame_committed")[-1]["raw_ns"]
    ) / 1e9
    verdict(
        mend.returncode,
        (
            f"no frame for {still:.0f} s; the host is {width:.1f} ms wide; removing the server with"
            f" the bad disk exits {mend.returncode}"
        ),
        late=still > 3,
    )
