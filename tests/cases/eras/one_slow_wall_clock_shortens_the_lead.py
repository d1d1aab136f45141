"""Right: a new era begins above all earlier reads, and no single clock can make it begin early
(C4, B1). A wall clock may go back if the operator's or the hosts' show it (docs/guarantees.md).
Trigger: stamps lead the date, and the backup knows it (see kit/lead.py). It is restored on s1,
whose wall clock comes back 60 s slow. All other servers', the hosts' and the operator's are right.
With the argument `two`, all three get the backup, and two are slow. In the control none is."""

import sys

from lead import S, follow_status_and_judge, start_hosts, upgraded_cluster_and_backup
from world import World

with World() as w:
    backup = upgraded_cluster_and_backup(w)
    restored, slow = (S, S[:2]) if "two" in sys.argv else (S[:1], S[:1])
    for name in restored:
        w.state(name).write_bytes(backup)
    for name in [] if "control" in sys.argv else slow:
        w.jump(name, wall=-60 * 10**9)
    w.start(*S)
    start_hosts(w)
    follow_status_and_judge(w)
