"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as "the operator's or half of the hosts' clocks show it" (docs/guarantees.md).
Trigger: all machines lose power, the servers are restored from a backup, and their wall clocks come
back an hour slow. The operator's and both hosts' are right. `recover --no-host-survived` exits 0,
and says that the era waits for 60 minutes. Then the steerer is paused for a second. In the control
it isn't."""

import signal
import sys
import time

from restored import play, recover


def recover_and_pause(w):
    recover(w)
    if "control" not in sys.argv:
        w.signal(signal.SIGSTOP, steerer := w.status()["steerer"])
        time.sleep(1)
        w.signal(signal.SIGCONT, steerer)


SERVERS, HOSTS = (dict.fromkeys(names, "east") for names in (["s1", "s2", "s3"], ["h1", "h2"]))
play(SERVERS, HOSTS, then=recover_and_pause)
