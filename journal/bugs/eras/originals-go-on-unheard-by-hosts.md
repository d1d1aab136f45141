# Servers that are moved and moved back can give wrong spans

Found by [the audit](../../what-the-large-swarms-found.md), and kept as an assumption. Copies of all servers steer for 45 s. The originals
then start on their notes, and only a new host reaches them. Its reads lay 4.95 ms below those of the old hosts.

**Cause.** After half a second with no word from a host, the originals take it that nobody has steered since their last frame, and narrow
their spans by [the credit for a gap](../../credit-for-a-gap.md).

**Open, since two runs look alike.** All servers stop, and then only new hosts reach them. In one run nothing happened meanwhile. In the other, copies steered, and
their hosts still read behind a cut. To be right in the second, the servers must stay wide in the first.

**The attempt, which was undone.** The steerer took the credit only once a *witness* was heard, and otherwise went on as after lost frames. That passed the case. Testers,
who were models, then broke it again and again:

| a witness was | what went wrong |
| --- | --- |
| any host with a span | The restarted servers had just given the new host one. |
| one that echoed a reply from before the restart, or any if no host lacked a span | A rebooted steerer waited beside servers that had never stopped (swarm seed 216). [One new host voided all restarted agents](one-new-host-voids-three-witnesses.md). |
| also a server that had kept running, and any host that no server had heard without a span | [Agents that came 6 s late](servers-before-agents-stay-wide.md) were 106 ms wide. One more restart of a server made the new host a witness after all, 6.9 ms wrong. |

Whatever the rule, [a long stop ended the era](long-stop-without-old-hosts-ends-era.md) if no host had kept its span. That is plain use, and going back to the originals is not.
Nor can the originals tell that they were copied. A copy made while they ran, or from a snapshot, leaves no trace on their disks, and a backup leaves the same one as a move.
So any rule acts alike in both runs, and the only choice is which to fail. A reboot of the originals voids their notes, and then they take the time from the hosts.

**Test.** `tests/cases/eras/originals_go_on_unheard_by_hosts.py`, which is expected to fail.

The cases `one_rebooted_host_widens_a_restart` and `slow_host_delays_frames_after_restart`, from a model that tested the attempt, show two more of its costs, and pass without it.
