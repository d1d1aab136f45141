"""Right: `recover` refuses a word that anything the servers hold contradicts (O12).
Trigger: all servers reboot, and the operator gives a `--down-for` that is a minute too long. Their
own disks have a frame from within it, and the hosts have no later one. In the control it
is true."""

import signal
import sys
import time

from world import World, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.one_site(S, H, "a")
    until(lambda: all(map(w.now, H)), 10, "the hosts don't read")
    w.signal(signal.SIGSTOP, *H)
    time.sleep(12)  # past the next save
    w.power_off(*S)
    w.signal(signal.SIGCONT, *H)
    time.sleep(2)
    w.start(*S)
    true = "control" in sys.argv
    done = w.admin("recover", "--yes", "--down-for", "2s" if true else "62s", "--timeout", 20)
    right = done.returncode == (0 if true else 1)
    verdict(not right, f"recover exits {done.returncode}: {done.stderr.splitlines()[-1]}")
