# `recover` listened for ever while servers covered a jump back

Found by the swarm, at seed 83002986. It fails on 0.3.0 too.

A step of every wall clock ended the era, and one clock of each server then jumped back by nine minutes. `status` named
`recover --no-host-survived`, but that only ever said "listening to what the hosts say".

**Cause.** The servers listen until every host has searched in vain for frames. A host takes an answer for steered while its lower
edge is below the last frame's holds. An edge that covers a jump back stays there for as long as the jump.

**Fix.** An answer that is past the refusal limit is not steered. **Cost.** Hosts of such servers look for other sites, as they do in any outage.

**Test.** `tests/sim/faults/recover/recover-while-servers-cover-a-jump-back.toml`.
