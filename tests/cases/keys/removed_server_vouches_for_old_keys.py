"""Right: every step of a rotation refuses if the servers have later keys than the folder, so an old
backup brings no retired key back (docs/security.md, S9).
Trigger: s4 joined and was removed, and the keys were rotated to shut it out. It still runs. The
operator then starts a rotation from an older backup of the folder. In the control s4 is off."""

import shutil
import signal
import sys
import time

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    w.join("s4", "east")
    if w.admin("member", "remove", "s4").returncode:
        sys.exit(2)
    time.sleep(1)
    w.healthy()
    shutil.copytree(w.dir / "prod", w.dir / "backup", ignore=shutil.ignore_patterns("data"))
    for step in ("add", "use", "retire"):
        words = ("key", "rotate", step, "--dir", w.dir / "prod")
        until(lambda: w.cli(*words).returncode == 0, 15, f"no step {step}")
        w.signal(signal.SIGHUP, *SERVERS)
        time.sleep(0.5)
    if sys.argv[1:] == ["control"]:
        w.kill("s4")
    done = w.cli("key", "rotate", "add", "--dir", w.dir / "backup")
    verdict(
        done.returncode == 0,
        f"`key rotate add` on the backup exits {done.returncode}: "
        + (done.stderr or done.stdout).strip().splitlines()[-1],
    )
