# A lost region stops the other shard's local commits

**Found by** a model that [deployed two regions from the manual](../../two-regions-from-the-manual.md). [The case](../../../tests/cases/library/lost_region_locks_local_accounts.py) shows it. The bug is in `examples/shards`, not in the clock.

**How it showed.** In a cut of 25 s, the east's shard made 27 local commits, all in the first moments, where the west's made 4,811. A read across regions took 53 s.

**Cause.** A transfer locks its accounts in the order of their names, so the east's account comes first. The coordinator then waited for the west with no limit, because a lost region closes no connection.
Each such transfer kept one more local account locked. The example's test cut only the clock's links, and broke the shards' links by closing them.

**Fix.** The kernel now probes each connection, and breaks it after 3 s of silence. The example already handled a broken link. The coordinator also connects to both shards before it locks anything.

| the east's local commits in a cut of 25 s | runs |
| --- | --- |
| before | 27 |
| with the 3 s limit alone | 85, 89, 69 |
| connecting first as well | 3,953, 4,005, 3,996 |

The limit alone gained little, since a client that repeats its transfer held another account for each 3 s. The case guards the limit, but not the order of connecting and locking.

**What stays.** A shard that has prepared an account keeps it locked until the coordinator returns, as two-phase commit must.
