# An open reader missed an attached partition's rows

Found by a tester of clients and connectors, a model. A partition was attached while a `READ COMMITTED` transaction was open. Its prepared query gave [1] after `read_at`, and [1, 2] for the
same time after its commit. With psycopg's defaults, 10 of 40 attaches gave a wrong snapshot. 0.3.0 is wrong too.

**Cause.** `ATTACH` waits for no reader. A backend hears of changes only when it parses, begins a transaction or takes a new lock, so a cached plan kept the old list of partitions.

**Fix.** Attaching to a ledger takes `ACCESS EXCLUSIVE` on the parent, which also reaches standbys. It first waits for those who hold the parent, without queueing, so that writers don't
stand behind a dump. The lock comes at the command's end. With a default partition or a foreign key it comes first, since `ATTACH` locks those tables, and their waiters hold the parent.
If a foreign key's table is then busy, it lets go of the parent and takes that table first. Without that, writers that updated an account before they added an entry met 16 deadlocks in 8 s.

**Rejected.** Having `read_at` take in changes mends only the session that calls it. Other sessions may not even have loaded the library. A catch-up signal reaches none that is inside a function.

**Cost.** `ATTACH` waits for open readers and dumps, and stops the ledger until its transaction ends; with a default partition or a foreign key, also while it checks and copies the rows. It can
deadlock with writers that take several tables in other orders, and with a dump that begins during it.

**Left.** Version 1 has no event triggers, so it stays wrong until it is updated.

**Tests.** The case `open_reader_misses_attached_rows`, in which the `ATTACH` now has a thread of its own, and five tests in `ddl_test.py`. In `attach_changes_snapshot` the auditor no longer
holds the ledger, so that the `ATTACH` still goes through.
