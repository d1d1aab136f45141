"""Right: the logs' bounds for a stamp contain UTC, unless most references were wrong within 4 s
(U1). Taking a reference off the list withdraws all that it said (U5).
Trigger: the one reference is 50 ms wrong, and the operator takes it off the list. A stamp is taken
7 s later, while hosts rightly refuse UTC. After 25 s a sound reference is listed.
In the control the sound reference is listed at once."""

import json
import sys
import time

import references
from references import Truth
from sandbox import now, sh


def settings(flags: str) -> None:
    assert sh(f"spanclock settings set {flags} --config c/admin.toml").returncode == 0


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
done = sh(f"spanclock utc convert --json --log c/servers {earliest},{latest}")
if done.returncode != 0:
    print("`utc convert` gave no sure bounds")
    sys.exit(0)
utc = json.loads(done.stdout)
miss = max(utc["earliest_ns"] - after, before - utc["latest_ns"], 0)
print(f"`utc convert` exited 0, and its bounds missed UTC by {miss / 1e6:.1f} ms")
sys.exit(1 if miss else 0)
