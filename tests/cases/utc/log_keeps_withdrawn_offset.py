"""Right: the logs' bounds for a stamp contain UTC, unless most references were wrong within 4 s
(U1). Taking a reference off the list withdraws all that it said (U5).
Trigger: the one reference is 50 ms wrong, and the operator takes it off the list. A stamp is taken
7 s later, while hosts rightly refuse UTC. After 25 s a sound reference is listed.
In the control the sound reference is listed at once."""

import sys
import time

import references
from references import Truth
from sandbox import now
from withdrawal import judge_conversion, settings

Truth.error = [50_000_000, 0, 0]
clock, _ = references.bring_up("iburst minpoll 0 maxpoll 0", references="s1")
time.sleep(3)
control = sys.argv[1:] == ["control"]
settings("--utc-references s2" if control else "--no-utc")
time.sleep(7)
before, (error, earliest, latest), after = Truth.now(), now(clock), Truth.now()
if error or references.miss(clock):
    sys.exit(2)
time.sleep(18)
if not control:
    settings("--utc-references s2")
time.sleep(4)
judge_conversion(earliest, latest, before, after)
