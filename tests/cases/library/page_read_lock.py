"""Right: programs read on, widening, while an agent restarts, even one that reaches no server (O9,
C11, B3); a local user with no rights can't prevent that. Trigger: the user nobody waits for a read
lock on the page, and the agent restarts while its servers are out of reach. `control` leaves the
lock out."""
import os
import signal
import subprocess as sp
from time import sleep

from net import Net, sys, verdict

with Net([3], hosts=1, remote=False, burst=1) as n:
    os.chmod(n.M, 0o755)
    n.up()
    user = None
    if "control" not in sys.argv:
        hold = (
            f"import fcntl, time; f = open('{n.M}/ha1.page'); fcntl.lockf(f, fcntl.LOCK_SH);"
            " time.sleep(20)"
        )
        user = sp.Popen(
            ["/usr/bin/python3", "-c", hold], user=65534, group=65534, extra_groups=[], cwd="/"
        )
        sleep(1)
    n.cut(["ha1"])
    sleep(1)
    before = n.width("ha1")
    n.kill("ha1", how=signal.SIGTERM)
    sleep(0.1)
    n.start("ha1")
    sleep(4)
    n.now("ha1")
    after = n.width("ha1")
    if user:
        user.kill()
        user.wait()
    verdict(
        after > 250,
        (
            f"half-width before the restart {before} ms; 4 s after it:"
            f" {'reads are REFUSED' if after > 250 else f'{after} ms'}"
        ),
    )
