"""Right: a new era begins above all earlier reads (C4, B1), and keeps the lead that the backup
records (C59, C60). An honest wait would be right too.
Trigger: stamps lead the date, as in any cluster where 0.4.0 began an era. Every machine and disk is
lost. s1 gets its backup, and the other two start empty and catch up from it. Then s1 loses power
again, before the era has begun. In the control it stays up."""

import sys

from lead import follow_status_and_judge, restore_s1_beside_empty_servers
from world import World

with World() as w:
    restore_s1_beside_empty_servers(w)
    if "control" not in sys.argv:
        w.power_off("s1")
    follow_status_and_judge(w)
