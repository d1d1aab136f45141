"""Right: a new era begins above all earlier reads (C4, B1), and keeps the lead that the backup
records (C59, C60). An honest wait would be right too.
Trigger: stamps lead the date, as in any cluster where 0.4.0 began an era. Every machine and disk is
lost. s1 gets its backup, and the other two start empty and catch up from it. Then s1 loses power
again, before the era has begun. In the control it stays up."""

import sys

from lead import S, follow_status_and_judge, start_hosts, upgraded_cluster_and_backup
from world import World, until

with World() as w:

    def all_in() -> bool:
        states = [member["state"] for member in w.status().get("members", [])]
        return sorted(states) == ["following", "following", "steering"]

    backup = upgraded_cluster_and_backup(w)
    w.state("s1").write_bytes(backup)
    w.start(*S)
    start_hosts(w)
    until(all_in, 20, "the empty servers don't catch up")
    if "control" not in sys.argv:
        w.power_off("s1")
    follow_status_and_judge(w)
