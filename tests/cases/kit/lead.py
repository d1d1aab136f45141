"""A cluster that was upgraded as CHANGELOG.md says, after 0.4.0 had begun an era. Its stamps lead
the date by 1,111 s, and no wall clock has ever been wrong. All settings are the defaults. With the
argument `real-time` no clock is advanced: refuse_ms is 3, so that 3 minutes will do."""

import os
import re
import signal
import sys
import time
from pathlib import Path

from power_cuts import H, S, all_in, start_hosts
from world import BIN, World, disorder, until, verdict

BACKUPS_AGE = 86_400  # in seconds
REAL_TIME = "real-time" in sys.argv


def must(done, what):
    if done.returncode != 0:
        print(f"could not set the scene: {what} exits {done.returncode}: {done.stderr}")
        sys.exit(2)


def lead(w):
    return until(lambda: w.now("h1"), 30, "h1 doesn't read")[0] / 1e9 - time.time()


def upgraded_cluster_and_backup(w) -> bytes:
    """Ends with every machine off, and gives s1's backup from step 5 of the upgrade."""
    signal.alarm(290)
    w.bin = Path(os.environ["RELEASE_0_4_0"], "build/bin")
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), *(["--refuse-ms", 3] if REAL_TIME else []))
    w.start(*S)
    start_hosts(w)
    lead(w)
    w.power_off(*S, *H)
    w.start(*S)
    start_hosts(w)
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    must(w.admin("recover", "--yes", "--no-host-survived"), "recover of 0.4.0")
    if lead(w) < 60:
        print("could not set the scene: the era of 0.4.0 doesn't lead the date")
        sys.exit(2)

    w.healthy()
    for release in (Path(os.environ["LAST_RELEASE"], "build/bin"), BIN):
        w.bin = release
        for name in S:
            w.kill(name)
            w.argv[name][0] = release / "spanclock-server"
            w.start(name)
            w.healthy()
        w.kill(*H)
        start_hosts(w)
        must(w.admin("settings", "set", "--feature-level", 3), "raising the level")
    time.sleep(2)
    backup = w.state("s1").read_bytes()
    print(f"at the backup, stamps lead the date by {lead(w):.0f} s", flush=True)

    if REAL_TIME:
        handles, w.handles = w.handles, {}
        time.sleep(170)
        w.handles = handles
    else:  # a day passes, here by advancing every clock alike
        w.signal(signal.SIGSTOP, *S, *H)
        handles, w.handles = w.handles, {}
        time.sleep(0.1)
        for name in [*S, *H, "n1", "n2", "n3"]:
            w.jump(name, counters=BACKUPS_AGE * 10**9, wall=BACKUPS_AGE * 10**9)
        w.signal(signal.SIGCONT, *S, *H)
        w.handles = handles
    until(lambda: all(map(w.now, H)), 20, "the hosts don't read a day later")
    time.sleep(2)
    w.power_off(*S, *H)
    for name in S:
        w.state(name).unlink()
    if disorder(w.reads)[0]:
        print("could not set the scene: reads were out of order before the restore")
        sys.exit(2)
    return backup


def restore_s1_beside_empty_servers(w: World) -> None:
    backup = upgraded_cluster_and_backup(w)
    w.state("s1").write_bytes(backup)
    w.start(*S)
    start_hosts(w)
    until(lambda: all_in(w), 20, "the empty servers don't catch up")


def follow_status_and_judge(w):
    """Runs the command that `status` names. Whatever it vouches for is true."""

    def named():
        remedies = " ".join(wait["remedy"] for wait in w.status().get("waits", []))
        return re.search(r"`spanclock (recover --no-host-survived[^`]*)`", remedies)

    time.sleep(2)
    if command := until(named, 15):
        done = w.admin(*command[1].split(), "--yes")
        print(f"`spanclock {command[1]}` exits {done.returncode}")
    reads = until(lambda: all(map(w.now, H)), 10)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"the hosts {'read' if reads else 'refuse'}; {count} of {len(w.reads)} reads lie below"
        f" earlier ones, by up to {worst / 1000:.1f} s",
    )
