"""Right: a change that exits 0 is on a majority of the cluster's members (B5, O8), at least when
the command reaches all of them and they have a steerer.

Trigger: a cluster grows from one server to four, and the first is removed. Its machine is later
set up again from the files of `init`, and `admin.toml` still lists it, beside the three members.
Nothing is cut off. In the control its data folder is empty.
"""

import json
import re
import sys
import time

import net

NEW = ["x1", "x2", "x3"]


def set_seeds(w, path, names):
    seeds = "seeds=" + json.dumps([w.addr(name) for name in names])
    path.write_text(re.sub(r"seeds ?= ?\[[^]]*\]", seeds, path.read_text()))


with net.Net([1], hosts=1, spares=dict.fromkeys(NEW, "a"), remote=False, burst=0) as w:
    first_disk = w.state("a1").read_bytes()
    w.up()
    w.finish()
    for name in NEW:
        w.start(name)
        net.until(lambda: w.member("add", name) == 0, 15, "no new member")
    net.until(lambda: w.member("remove", "a1") == 0, 15, "no removal")
    w.off("a1", "ha1")
    set_seeds(w, w.D / "c/hosts/a/agent.toml", NEW)
    w.start("ha1")
    for name in NEW:
        set_seeds(w, w.D / f"{name}.toml", NEW)
        w.kill(name)
        w.start(name)
        net.until(w.whole, 10, "not whole")
    set_seeds(w, w.D / "c/admin.toml", ["a1", *NEW])
    w.disk("a1", None if "control" in sys.argv else first_disk)
    w.start("a1")
    lost = []
    for value in range(150, 160):
        w.status()
        time.sleep(0.5)
        if w.admin("settings", "set", "--poll-ms", value) != 0:
            continue
        w.cut(["admin"], ["a1"])
        poll_ns = w.status().get("settings", {}).get("host_poll_ns")
        w.heal()
        if poll_ns is None:
            sys.exit(2)
        lost += [value] * (poll_ns != value * net.MS)
    net.verdict(lost, f"{len(lost)} of 10 changes exited 0 and never reached the three members")
