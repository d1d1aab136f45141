# Losses that no server can prevent

The manual states these as assumptions. For each, here are two runs in which every node that acts holds and receives the same. In the first it must go on, or
the cluster would not survive an ordinary fault. So it goes on in the second too. [Strays](strays.md#what-cant-be-closed) has three more, and
[servers that are moved back](bugs/eras/originals-go-on-unheard-by-hosts.md) one.

| loss | it must go on when | and so it does when |
| --- | --- | --- |
| A false `recover` undoes a change. | The others are destroyed, and so are the hosts that used them. | They run behind a complete cut, or the only host between has no agent running. |
| `recover` with under half loses a change. | The change was never made. | It was saved by a majority, all of which are gone. |
| A reboot with seven eighths loses a change. | The change was never made, and one server in eight is dead. | Only that server's disk still has it, since those of the rest of its majority have gone back. |
| A restored memory snapshot loses a change. | B is paused, the steerer A dies, and B wakes. B and C elect. | B's snapshot is taken at that moment. A and B save a change while C is cut off, A dies, and B is restored. |
| A false `found` or `--no-host-survived` begins a second era. | The word is true. | The surviving hosts are cut off, or have no agent running. |

For the snapshot, we considered having the steerer unseat a server whose position has gone back. While that steerer lives, its next heartbeat brings the server up to
date anyway. The loss needs it to be absent, and then nobody knows the later position. Only the hypervisor can tell, which is what VMClock is for.

## A second look, for 0.6.0

These are arguments only. None of the cautious branches was built, and nobody else has yet tried to refute them.

| loss | the run that looks the same | the cautious branch, and its cost |
| --- | --- | --- |
| K1: a change exits 0 on a recovered stray. | That server was never removed, the others are destroyed, and its `recover` was true. | Refuse changes while a seed is silent. No cluster could then add servers after losing most. |
| K3: seven eighths go on without the only disk that has a change. | See the table above. | Wait for all. One dead server of fifty would then need an operator after each power cut, whose `recover` loses the same change. |
| K6: a scope's former voters are all restored in a cut, beside hosts that never heard of the change. | They were never replaced, and only rebooted. | Steer no scope after a reboot until the cluster confirms its voters, whatever the word. A cut-off site would not survive a power cut. |
| K9: a restored memory votes twice. | The server was paused. | Take each pause for a reboot. But a restored counter shows no pause either, so only the hypervisor can tell. |
| K10: originals go on before a host tells them of the copies' change. | No copy ran, and the old hosts are cut off. | Wait for an old host, [which was tried](bugs/eras/originals-go-on-unheard-by-hosts.md). A longer fixed wait only moves the limit, and breaks the 3 s after a restart. |

K5 is different: **it has evidence in reach.** In `all-disks-go-back-past-level-4`, hosts show that the disks lack a change, and `recover` gives that up. The steerer could
then assume that the change was the step to level 4, and take the scope offset as unknown, as it does on the files from `init`. Each such `recover` would leave every
site's scope 125 ms wide, for about 40 minutes. If hosts told whether they had seen level 4, only true cases would pay. Neither was tried, for want of time.
