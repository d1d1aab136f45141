# Snapshots that never change, in PostgreSQL

**Problem.** The first example stamped a row in the application, committed, and waited. That orders
acknowledgements, but a ledger also wants to ask "what did we hold at T?". The obvious query (wait
until T is past, select `stamp <= T`) gave another answer when repeated: 30 of 500 times with the
wait after the commit, and 200 of 500 with the wait before it. A writer that has read the clock but
not yet committed is invisible, and no amount of waiting on the clock bounds how long that lasts.
The reader has to know who is in that state, and only the database can tell it.

## Finding the writers in flight

| option | why not, or why |
| --- | --- |
| Wait for every running transaction, as `pg_current_snapshot` lists them | Not built. One long unrelated transaction would stall all audits. |
| An array of pending stamps in shared memory | Not built. It needs `shared_preload_libraries` and a restart, a way to sleep and be cancelled, and its own state file, since prepared transactions outlive a crash. |
| A lock that writers share and a reader takes exclusively | Not built. New writers queue behind the reader, so each audit stalls commits for a whole wait. |
| Writers share a lock; the reader lists its holders and waits for each | Chosen. |

The last is `WaitForLockers`, which `CREATE INDEX CONCURRENTLY` uses. A weak lock on a table takes
PostgreSQL's fast path, so writers don't contend for it. Prepared transactions, crash recovery,
cancels, timeouts and deadlock detection all come with it. The price was that a reader also waited for
writers whose stamps are above T, so one forgotten prepared transaction stopped even a snapshot of last year.
Each writer's lock now [names its time](postgres-ddl-and-replication.md#who-a-snapshot-waits-for).

## Where the stamp goes

| option | why not, or why |
| --- | --- |
| Update each new row at commit | Not built. It writes every row twice, and must follow rows through savepoints and partitions. |
| PostgreSQL's own commit timestamps | They are microseconds of the wall clock, and vacuum forgets them. |
| One row for each transaction, keyed by its transaction id | Those ids start again after a dump and restore. |
| The same, keyed by a sequence | Chosen. The insert happens during the wait. |

The wait is in the pre-commit callback. In the commit callback it would overlap the flush, but the
rows are visible by then, and there is no hook between the two.

## What nearly went wrong

- `read_at` as a function invites `WHERE stamp <= read_at(T)`, whose view of the database is older
  than the wait. As a procedure it can't be written there. `REPEATABLE READ` has the same flaw, and is refused.
- A lock taken under a savepoint is released by `ROLLBACK TO`, while the stamp would have stayed.
  The lock now belongs to the whole transaction.
- With `synchronous_commit = off`, a crash takes back a commit that a snapshot has shown.
- Two servers that each stamp their half of a transfer are each consistent, and an audit between
  the two stamps still loses money. Hence `propose` and `commit_at`.
- A scope as a session's setting would mix timescales in one table. It is a row in the database,
  and changing it waits until the new time has passed the old.

Removing the reader's wait, the lock's ownership or the forced flush fails five, one and one of the
tests. In one run of the example, 0 of 315 snapshot audits were off, and 74 of the same audits by plain queries.

## The cost, and a target that was missed

We wanted a site's scope to cost under 10% at 64 clients on skewed accounts. Two runs on a busy machine
gave 10% and 23%, against 89% and 92% in the cluster's scope. The busiest row is locked for about 0.9 ms
by each transfer, and a wait of 0.13 ms, with a wake-up, adds to that. With no busy row, the server's
CPU time for a transfer rose from about 270 µs to between 330 and 380. Dropping the trigger that guards
the column `txn` made no difference that stood out of the noise.

On a quiet machine it was 18%. A sleep ended 25 µs late, so a commit that others queue behind now stays awake for its last 0.2 ms.
That showed no gain there: 21% and 19% in two runs.

Three ways to hide the wait, none built:

| way | why not |
| --- | --- |
| Wait during the flush | PostgreSQL has no hook between the flush and visibility. It would take a patched server. |
| Commit without flushing, and flush after the locks are released | Others would see rows that a crash can take back, and synchronous replication would not cover them. |
| Take the stamp when the last statement ends, so that the wait overlaps the round trip for `COMMIT` | Stamps would no longer follow the order of the `COMMIT`s. Snapshots would have to wait for idle transactions, or publish their time in shared memory. |
