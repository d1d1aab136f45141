"""Right: the logs' bounds for a stamp contain UTC, unless most references were wrong within 4 s
(U1). Once a reference is taken off the list, the log gives no bound from it (U5).
Trigger: the one reference is 50 ms wrong. The operator stops its server, and then takes it off the
list, so that server's log has no withdrawal. A stamp is taken 10 s later, while hosts rightly
refuse UTC. After 30 s a sound reference is listed. In the control the server keeps running."""

import sys
import time

import references
from references import Truth
from sandbox import now
from withdrawal import judge_conversion, settings

Truth.error = [0, 0, 50_000_000]
clock, processes = references.bring_up("iburst minpoll 0 maxpoll 0", references="s3")
time.sleep(3)
if "control" not in sys.argv:
    processes["s3"].terminate()
    processes["s3"].wait()
settings("--no-utc")
time.sleep(10)
before, (error, earliest, latest), after = Truth.now(), now(clock), Truth.now()
if error or references.miss(clock) is not None:
    sys.exit(2)
time.sleep(20)
settings("--utc-references s2")
time.sleep(4)
judge_conversion(earliest, latest, before, after)
