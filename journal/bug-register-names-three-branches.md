# A stray with many branches wins

Known from the design, in [strays](strays.md). If a stray has made changes after each of three reboots since the histories
parted, and more changes before those than the cluster has in all, its register no longer names the branch of the
cluster's last change. The cluster took it for its own descendant, and gave way with no alarm.

**Fixed in part.** A server that still has its seat now raises the alarm when it gives way to a register that can't show its
last saved change. A server that was stopped, with no reboot, through three such reboots of all others raises a false one.
`Conflict.RaisesAnAlarmThoughTheStrayHasMoreBranches*` shows the alarm.

**Still open:** the stray wins. The two heads are the same as in a run where the first is a laggard that the second descends
from, so no rule on heads can do better. These were considered, and none was built:

| option | why not |
| --- | --- |
| more branches in the head | It only moves the limit, and release 0.3.0 refuses such a head. |
| merge the newest branches, and keep the oldest | A laggard's change then seems lost, so the laggard would prevail. |
| the whole ancestry in the configuration | Exact, but it takes a feature level, and a fetch before any heartbeat can be judged. |
| let a cluster that has a steerer force its history | Servers restored with their memory would then evict the real cluster. |
