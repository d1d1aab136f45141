"""An era waits only "for as long as the servers' wall clocks are behind the hosts' or your own"
(docs/runbook.md), a `recover` lapses 3 s after the command (O11), and once faults end the cluster
comes back, with `status` naming a command that helps (docs/guarantees.md).

Trigger: an hour after a power cut, `recover --no-host-survived` is run on a machine whose clock is
nine hours fast. The operator does what `status` then says, and sets that clock right. Nothing
changes. After a change of steerer, a repeat from the right clock doesn't help either. The servers'
and hosts' clocks were always right. In the control the operator's was too."""

import os
import sys
import time

from dates import own_wall_clock
from world import World, until, verdict

SERVERS, HOSTS, HOUR = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 3600


def start_all(w):
    w.start(*SERVERS)
    for name in HOSTS:
        w.host(name, "east")


def reads(w, seconds):
    return until(lambda: all(map(w.now, HOSTS)), seconds)


def wait(w):
    return until(lambda: w.status().get("waits"), 10, "no wait")[0]


with World() as w:
    own_wall_clock(w.dir).value = 9 * HOUR * 10**9  # of the operator's machine
    w.software_clocks()
    for name in SERVERS + HOSTS:  # the story begins an hour ago
        w.jump(name, wall=-HOUR * 10**9)
    w.init(dict.fromkeys(SERVERS, "east"))
    start_all(w)
    until(lambda: reads(w, 1), 20, "no time")
    time.sleep(1)
    w.power_off(*SERVERS, *HOSTS)
    for name in SERVERS + HOSTS:
        w.jump(name, wall=HOUR * 10**9)
    start_all(w)
    time.sleep(5)
    before = wait(w)["left_ns"] / 1e9

    if "control" not in sys.argv:
        os.environ["LD_PRELOAD"] = str(w.dir / "shim.so")
    first = w.admin("recover", "--no-host-survived", "--yes")
    os.environ.pop("LD_PRELOAD", None)
    until(lambda: first.returncode == 0, 0.1, first.stderr)
    if reads(w, 10):
        verdict(False, "the hosts read after the first `recover`")
    print("with every clock right, `status` says:", wait(w))

    until(lambda: w.admin("steer", "transfer").returncode == 0, 10, "no transfer")
    time.sleep(2)
    second = w.admin("recover", "--no-host-survived", "--yes")
    if reads(w, 15):
        verdict(False, "the hosts read after the second `recover`")
    verdict(
        True,
        f"{before:.0f} s were left before any `recover`. With every clock right, a repeat exits"
        f" {second.returncode}, no host reads, and {wait(w)['left_ns'] / 1e9:.0f} s are left",
    )
