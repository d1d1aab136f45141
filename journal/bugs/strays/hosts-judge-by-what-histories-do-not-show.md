# Hosts judged by what histories don't show

Found by a tester, a model, in [the comparison by branch](reboot-of-the-cluster-hands-a-host-to-strays.md), on real processes.

| scene | what happened | cause |
| --- | --- | --- |
| The cluster reboots three times, with a change after each, beside strays with thirty changes | A host that had heard every change went over: 5.5 ms out of order | The oldest difference that three branches show was taken for the parting |
| Strays with slow wall clocks make one change | A host that had heard twelve went over: 2.1 ms. 0.7.0 was right | Both histories were resumed at the parting, so "unbroken" compared two wall clocks |
| A host misses three such reboots, or runs 0.7.0's agent through them | It refused its own cluster, and had 27 ms a minute later. 0.7.0 was right | A history that couldn't show the host's change counted as lacking it |

**Rule: what the branches don't show is unknown** (`KnownHistory`). A host leaves its history only where they show the parting. If both were resumed there, a host that has taken time also needs the count to agree. A history that can't show the host's change is believed from a server of the host's own directory, since no known change has removed that.

| other option | why not |
| --- | --- |
| Yield only to a history that was not resumed at the parting | Founding is a resumption, so a cluster's first change never qualifies. A host that strays had misled would stay with them even where 0.7.0's count frees it. |
| Never yield while the known history gives frames | Strays give frames too. |
| Believe every history that is unknown | Removed servers with three reboots would take any host. |
| Send the branch of the host's own change | It is the better rule, but changes packets. It was not tried. |

**Cost.** Part of the earlier fix is undone. A host that has read the time of strays with more changes than the cluster stays with them if both were resumed at the parting, as in 0.7.0. It holds the same two histories as the host of the second scene, with the roles swapped.

**What is left.** Strays that have both slow wall clocks and more changes. A host that first hears strays, where either history is cut short. And a host that knows none of today's servers waits until its span has run out. The known issues list these.

**Tests.** `Strays.WhoseWallClocksAreSlow*`, `Strays.ThatPartedBefore*` and `Strays.AreNotAHostsOwnServers*` in `tests/agent`.
