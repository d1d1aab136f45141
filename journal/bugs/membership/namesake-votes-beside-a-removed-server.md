# A new server votes under the name of a removed one that still runs

Found by a model that tried other forms of [a faulty `recover`](../recover/recover-amid-a-change-gives-up-unnamed-servers.md). An unmasked site's only server was cut off and removed, and steered its site on.
A new server took its name. The site then had two steerers, and about 500 reads were out of order, by 1.1 ms and rising.

**Cause.** A scope's lists hold names, so the new server casts the old one's vote, and ends the change of voters. This breaks the assumption that one process runs under each name.

**Open.** The servers receive the same whether the old process is dead or cut off. The runbook now says to reuse a name only once its server has stopped.

| considered | why it was not built |
| --- | --- |
| refuse a name while it votes in a scope | A site of two keeps a removed voter until it has another server. So the usual replacement of a dead server under its own name would be refused. |
| put a voter that nobody is in the old list, in place of the name | This is safe, but a site that is rebuilt under its old names would then wait for an operator. It also misses a namesake at the same address, unless a server that is taken back waits too. |

**Test.** The open case `namesake_votes_beside_a_removed_server`.
