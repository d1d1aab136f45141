"""Right: a new era begins above all earlier reads (C4, B1), and keeps the lead that the backup
records (C59, C60). An honest wait would be right too.
Trigger: stamps lead the date, as in any cluster where 0.4.0 began an era. Every machine and disk is
lost. As the runbook says, one server is started on the backup, `recover` is run, and new servers
are added. That first server is then removed, before the era has begun. The control keeps it."""

import sys
import time

from lead import (
    follow_status_and_judge,
    must,
    start_hosts,
    upgraded_cluster_and_backup,
)
from world import World, until

with World() as w:
    backup = upgraded_cluster_and_backup(w)
    w.state("s1").write_bytes(backup)
    w.start("s1")
    start_hosts(w)
    until(lambda: w.status().get("waits"), 10, "s1 doesn't answer")
    must(w.admin("recover", "--yes"), "recover")
    for name in ["n1", "n2", "n3"]:
        words = ("member", "add", name, "--site", "east", "--address", w.address(name))
        must(w.admin(*words, "--files-only"), "writing a server's files")
        w.adapt(name)
        w.start(name)
        must(w.admin(*words), "member add")
    time.sleep(3)
    if "control" not in sys.argv:
        print("`member remove s1` exits", w.admin("member", "remove", "s1").returncode)
    follow_status_and_judge(w)
