"""Right: a change that was acknowledged is never lost (B5).
Trigger: two of three servers save a change while the third is stopped. One of the two dies, and the
other's machine is restored from a snapshot, with the note in its memory. The control restores only
its disk."""

import shutil
import sys
import time

from world import World, until, verdict

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "a"))
    w.start("s1", "s2", "s3")
    w.healthy()
    w.kill("s2", "s3")
    disk = w.state("s2").read_bytes()
    shutil.copytree(w.shm / "s2", w.dir / "memory")
    w.start("s2")
    until(lambda: w.admin("settings", "set", "--poll-ms", 777).returncode == 0, 25, "no change")
    time.sleep(1)
    w.power_off("s1", "s2")
    w.state("s2").write_bytes(disk)
    if "control" not in sys.argv:
        shutil.copytree(w.dir / "memory", w.shm / "s2")
    w.start("s2", "s3")
    if not until(lambda: w.status().get("steerer"), 10):
        verdict(False, "the servers wait for the one that has the change")
    poll = w.status()["settings"]["host_poll_ns"] // 10**6
    verdict(poll != 777, f"the poll was set to 777 ms, and is {poll} ms after the restore")
