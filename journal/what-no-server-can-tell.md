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

These are arguments only. None of the cautious branches was built.

| loss | the run that looks the same | the cautious branch, and its cost |
| --- | --- | --- |
| K1: a change exits 0 on a recovered stray. | That server was never removed, the others are destroyed, and its `recover` was true. | Refuse changes while a seed is silent. No cluster could then add servers after losing most. |
| K3: seven eighths go on without the only disk that has a change. | See the table above. | Wait for all. One dead server of fifty would then need an operator after each power cut, whose `recover` loses the same change. |
| K6: a scope's former voters are all restored in a cut, beside hosts that never heard of the change. | They were never replaced, and only rebooted. | Steer no scope after a reboot until the cluster confirms its voters, whatever the word. A cut-off site would not survive a power cut. |
| K9: a restored memory votes twice. | The server was paused. | Take each pause for a reboot. But a restored counter shows no pause either, so only the hypervisor can tell. |
| K10: originals go on before a host tells them of the copies' change. | No copy ran, and the old hosts are cut off. | Wait for an old host, [which was tried](bugs/eras/originals-go-on-unheard-by-hosts.md). A longer fixed wait only moves the limit, and breaks the 3 s after a restart. |

K5 had evidence in reach, and [is fixed](bugs/scopes/all-disks-go-back-past-level-4.md).

## Trying to refute them

A model that wrote none of these arguments looked for evidence on hosts, on disks and on the operator's machine. It refuted none. The cases are in tests/cases/assumptions, but for the first and last.

| loss | what was looked for | case |
| --- | --- | --- |
| K1 | The second operator's notes show that a `recover` has removed most members since. They show the same after a true one. A refusal would only ask for the same word again. In the case it was false, since the removed servers start again on their disks. | `change_reaches_unnoted_stray` |
| K3 | Any host that kept its page stops the servers already. `admin.toml.latest` knows of the change, but no command runs before they go on. A file on each host would close the case with hosts that return, and leave it with new ones; that was not built. | `only_disk_with_a_change_is_silent` |
| K6, K7 | Nobody inside the cut ever got a packet about the change, and the restore has erased the servers' own knowledge. The hosts' frames are newer than the disks', but they are after any reboot. The change could wait until every host has heard of it or is too wide, but the strays could then still begin an era for those hosts. | `former-voters-are-restored-in-a-cut`, `strays-among-hosts-that-missed-the-change` |
| K9 | Both voters have restarted in the case, and know it. To demand all servers then would end the cluster whenever two processes restart beside a dead third. A true snapshot shows no restart at all. | `restored_memory_votes_twice` |
| K10 | Copies write nothing that the originals read. The operator's notes know, but again no command runs first. | `originals_go_on_without_their_copies_change` |
| K11 | It is a limit of size, and no lack of evidence: a register could name more branches. Any limit has such a case. | none: it takes a thousand recoveries |
| K41 | An agent of 0.4.0 sends nothing for a whole poll, and the disks are from before it. Only listening for two minutes before every word would hear it. | `recover_overlooks_slow_agent_of_0_4_0` |
