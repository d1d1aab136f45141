# A plan that was made beside an ATTACH stayed stale

Found by a tester of the fixes to PostgreSQL, a model. A session that planned a query while a partition was attached went on giving [1] where others gave [1, 2], in later transactions too, and
after its own `read_at`. It showed with two levels of partitions, with an inlined SQL function, and with a new session's first query of 500 partitions. The code before
[the fix for open readers](open-reader-misses-attached-rows.md) did so too.

**Cause.** By the tester's account it is PostgreSQL's own: a backend takes in the `ATTACH`'s invalidation while it is making a plan or a list of partitions, and then keeps what it was making.

**Fix.** [`ATTACH` takes an exclusive lock](../../attach-takes-the-lock.md), so no plan is being made when it commits.

**The fix of 0.4.0.** `read_at` drops all of its session's caches if a partitioned table has changed since its last call. It also does so at its first call, and after changes to over 64 tables.

**Cost.** That session then plans its prepared queries anew. A tester measured 9 to 10 ms for such a `read_at` and a query of 500 partitions, against 3. Other sessions' temporary tables count toward the 64.

**What that left.** A session that relies on another's `read_at` can stay stale. It need not have loaded the library, so only a second shared invalidation would reach it. No moment is known to be after its planning,
and if each `read_at` sent one, they would answer each other without end. The catch-up signal doesn't reach a standby's open transactions either. An exclusive lock for `ATTACH` was tried, and undone
for its deadlocks; an operator can still take it with `LOCK`.

**Tests.** The cases `plan_made_beside_attach_stays_stale`, `inlined_function_beside_attach_stays_stale` and `new_session_beside_attach_stays_stale`. The cases `other_sessions_plan_made_beside_attach` and
`standby_reader_misses_attached_rows` showed what 0.4.0 left.
