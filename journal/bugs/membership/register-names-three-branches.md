# A stray with many branches won

Known from the design, in [strays](../../strays.md). If a stray had made changes after each of three reboots since the histories
parted, its register no longer named the branch of the cluster's last change. The cluster took it for its own descendant, and
gave way. The same happened if the cluster had those branches, and the stray more changes than the cluster before them.

**Cause.** The two heads were the same as in a run where one is a laggard that the other descends from. No rule on heads
alone can do better, and a head has no room for more.

**Fix.** The register keeps its earlier branches too, on disk and in the note, and a head names them by a digest. A server
that meets an unknown digest drops the message, which is always allowed, and fetches them from its sender. So every comparison
still takes place at once, on whole histories, and a server that joins later knows as much as the others. It needs no
feature level: 0.3.0 skips the digest, and is never asked.

**Cost.** From a cluster's fourth branch on: 8 bytes in each heartbeat, 16 on disk for each branch, and a round trip and a heartbeat
more for the first change after a reboot of all servers.

**What is left.** The list holds 1,000 branches, each of which takes a reboot of all servers and then a change. A steerer of 0.3.0
drops it. In both cases a server that still has its seat raises the alarm when it gives way to a register that can't show its last
saved change.

| considered before | why not |
| --- | --- |
| more branches in the head | It only moves the limit a little, and release 0.3.0 refuses such a head. |
| merge the newest branches, and keep the oldest | A laggard's change then seems lost, so the laggard would prevail. |
| the whole ancestry in the configuration | It takes a feature level. |
| let a cluster that has a steerer force its history | Servers restored with their memory would then evict the real cluster. |

**Tests.** The case `stray_with_many_reboots_wins`, and `Conflict/ManyBranches.*`.
