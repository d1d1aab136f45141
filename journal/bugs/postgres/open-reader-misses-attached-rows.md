# An open reader missed an attached partition's rows

Found by a tester of clients and connectors, a model. A partition was attached while a `READ COMMITTED` transaction was open. Its prepared query gave [1] after `read_at`, and [1, 2] for the
same time after its commit. With psycopg's defaults, 10 of 40 attaches gave a wrong snapshot. 0.3.0 is wrong too.

**Cause.** `ATTACH` waits for no reader. A backend hears of changes only when it parses, begins a transaction or takes a new lock, so a cached plan kept the old list of partitions.

**Fix.** [`ATTACH` takes an exclusive lock](../../attach-takes-the-lock.md), and waits only briefly for it.

**The fix of 0.4.0,** which left holes. At its end `read_at` takes in the catalogs' changes. If a partitioned table has changed since its session last did so, it also sends PostgreSQL's own catch-up signal to each open transaction of the
database. A backend acts on that whenever it reads from its client, and so before any statement that is sent after `read_at` has returned. It need not have loaded the library.

**Failed attempt.** `ATTACH` first took `ACCESS EXCLUSIVE` on the parent. A tester of that fix, a model, showed six plain uses that then deadlocked or stalled: two loaders, a dump, writers that
read a foreign key's table, a second report, transfers between two servers, and a subscriber with `two_phase`. Timed tries cured some, but could not cure the first. That fix is undone.

**Cost.** One signal for each open transaction, at a session's first `read_at` and after a change to a partitioned table's definition or statistics. Nobody waits. Not measured.

**Left.** A function that another session is running all the while reads nothing from its client. It is right if it calls `read_at` itself. [More is left](plan-made-beside-attach-stays-stale.md).

**Tests.** The case `open_reader_misses_attached_rows`, and `test_a_partition_is_attached_only_between_a_reader_s_transactions` in `ddl_test.py`. Against the failed attempt:
`two_loaders_deadlock_at_attach`, `dump_deadlocks_with_attach`, `attach_deadlocks_with_readers_of_accounts`, `attach_stalls_writers_behind_second_report`,
`attaches_on_two_servers_stop_transfers` and `attach_stops_two_phase_subscriber`.
