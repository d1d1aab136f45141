"""Right: after the loss of a majority, `recover` goes on with the servers that answer (O11), also
during an upgrade, and any server rolls back on the same files until the level rises (O25).
Trigger: a cluster at feature level 4 is half upgraded when four of its six servers are destroyed.
One survivor is upgraded, and one is of 0.6.0. The control is the same at level 3."""

import os
import signal
import sys
from time import sleep

import net
from net import Net, until, verdict

NEW = net.B
net.B = os.path.abspath(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")) + "/build/bin/"
LEVEL = 3 if "control" in sys.argv else 4

with Net((3, 3), hosts=3, flags=[f"--feature-level={LEVEL}"], burst=5, remote=False) as w:
    w.up(1)
    net.B = NEW
    for name in [*w.hosts, "a1", "a2", "b1", "b2"]:
        w.kill(name, how=signal.SIGTERM)
        w.argv[name][0] = NEW + os.path.basename(w.argv[name][0])
        w.start(name)
        until(w.whole, 10, "the cluster isn't well during the upgrade")
    w.off("a2", "b1", "b2", "b3")
    sleep(2)
    exits = []
    while len(exits) < 2 and 0 not in exits:
        exits.append(w.cli("recover", "--yes", t=12).returncode)
    sleep(10)
    status = w.status()
    for wait in status["waits"]:
        print(f"{wait['why']}; {wait['remedy']}")
    formats = {name: w.state(name).read_bytes()[8] for name in ("a1", "a3")}
    verdict(
        not w.whole() or max(formats.values()) > 5,
        f"`recover` exits {exits}; the steerer is {status['steerer']}; the level is"
        f" {status['settings']['feature_level']}; the disks' formats are {formats};"
        f" a host's half-width is {w.width('ha1')} ms",
    )
