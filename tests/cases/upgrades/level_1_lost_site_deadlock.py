"""Right: a dead server can be removed (runbook, "Remove or replace a server"; O8, O15), and a
refusal names a remedy that works.
Trigger: a cluster from 0.2.0, all upgraded but still at feature level 1, loses one of its three
sites for good. `member remove` says to raise the level first, and raising the level says to remove
the member first. The control raises the level before the loss. $OLD_RELEASE is the root of a built
0.2.0."""
import os
import signal
import sys

import net
from net import Net, sleep, until, verdict

control = sys.argv[1:] == ["control"]
NEW, OLD = net.B, os.environ["OLD_RELEASE"] + "/build/bin/"
net.B = OLD
with Net([3, 3, 3], hosts=[2, 1, 0], burst=4, remote=False, direct=True) as s:

    def healthy():
        until(lambda: s.cli("status", "--check", t=2).returncode == 0, 15, "no healthy cluster")

    def do(*words):
        r = s.cli(*words, t=5)
        print(*words, "exits", r.returncode, r.stderr.strip()[:170])
        return r.returncode

    s.up(0.5)
    net.B = NEW
    for n in s.core + s.hosts:
        s.kill(n, how=signal.SIGTERM)
        s.argv[n][0] = NEW + os.path.basename(s.argv[n][0])
        s.start(n)
        healthy()
    if control and do("settings", "set", "--feature-level", 2):
        sys.exit(2)
    s.off("c1", "c2", "c3")
    sleep(2)
    for _ in range(1 if control else 2):
        for n in ("c1", "c2", "c3"):
            do("member", "remove", n)
        do("settings", "set", "--feature-level", 2)
        do("recover", "--yes")
    st = s.status()
    left = [m["name"] for m in st["members"] if m["site"] == "c"]
    verdict(
        left,
        (
            f"dead members that can't be removed: {left}; feature level"
            f" {st['settings']['feature_level']}; status --check exits"
            f" {s.cli('status', '--check').returncode}"
        ),
    )
