"""Right: a local user with no rights can't keep the agent from starting (S10; page.cc: "Any user
can hold a read lock, and must not keep the agent out"), so that programs read on across a restart
(O9). Trigger: with `clockbound_dir`, the user nobody runs `flock /run/clockbound sleep ...` and the
agent is restarted. `control` leaves the flock out."""
import os
import signal
import subprocess as sp
import time
from time import sleep

from net import Net, sys, verdict

# 3 ms only shortens the 12 minutes
with Net([3], hosts=1, direct=True, remote=False, burst=1, refuse_ms=3) as n:
    # as RuntimeDirectory=clockbound makes it
    os.chmod(n.M, 0o755)
    folder = n.M / "clockbound"
    folder.mkdir(0o755)
    config = n.D / "c/hosts/a/agent.toml"
    config.write_text(f'clockbound_dir = "{folder}"\n' + config.read_text())
    n.up()
    user = None
    if "control" not in sys.argv:  # it waits until the agent lets go
        user = sp.Popen(
            ["flock", "-F", "-s", folder, "sleep", "40"],
            user=65534,
            group=65534,
            extra_groups=[],
            cwd="/",
        )
        sleep(0.5)
    try:
        n.kill("ha1", how=signal.SIGTERM)
        failed, end = 0, time.time() + 15
        while time.time() < end:  # Restart=on-failure
            n.start("ha1")
            sleep(1.5)
            if n.procs["ha1"].poll() is not None:
                failed += 1
                n.procs.pop("ha1")
        said = (n.D / "ha1.log").read_text().splitlines()[-1]
        verdict(
            failed > 0,
            (
                f"{failed} starts of the agent failed; reads"
                f" {'work' if n.now('ha1') else 'are REFUSED'}; its last line: {said}"
            ),
        )
    finally:
        if user:
            user.kill()
            user.wait()
