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
