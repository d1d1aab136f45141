"""Right: `status` names a server that can't save, so that "go on once `status --check` exits 0"
makes a restart safe (runbook; O6, O21, O25).
Trigger: one follower's fsync never returns (strace holds it), as with a hung volume. Then another
server is restarted, and takes 22 s to boot. The control leaves the disk alone."""
import os
import subprocess
import sys
import time

from world import World, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    tasks = f"/proc/{w.procs['s3'].pid}/task"
    disk = [
        t for t in os.listdir(tasks) if open(f"{tasks}/{t}/comm").read() == "disk\n"
    ] or sys.exit(2)
    hold = subprocess.Popen(
        (
            ["sleep", "90"]
            if sys.argv[1:] == ["control"]
            else [
                "strace",
                "-o",
                "/dev/null",
                "-p",
                disk[0],
                "-e",
                "trace=fsync",
                "-e",
                "inject=fsync:delay_enter=90000000",
            ]
        ),
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(30)
        if hold.poll() is not None:
            sys.exit(2)
        check, status = w.admin("status", "--check").returncode, w.status()
        if check:
            verdict(False, "status --check fails, so the operator doesn't go on")
        w.power_off("s2")
        time.sleep(22)
        span = w.now("h1")
        width = (span[1] - span[0]) / 2e6
        verdict(
            False,
            (
                f"status --check exited 0, with warnings {status['warnings']} and waits"
                f" {status['waits']}; 22 s into the restart of s2, the host's half-width is"
                f" {width:.2f} ms"
            ),
            late=width >= 5,
        )
    finally:
        hold.kill()
        hold.wait()
