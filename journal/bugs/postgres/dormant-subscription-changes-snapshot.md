# A subscription that had lost its tables changed a snapshot

A lead from a tester of the fixes to PostgreSQL, a model, which the extension's fixer reproduced. A subscriber to the stamps was restored from a dump, or went through `pg_upgrade` at version 1
or 2. It gave [10] for a time at which its publisher showed [10, 20], and its tables took the publisher's rows again once the subscription was refreshed. If one of version 1 was updated before
that refresh, its ledgers refused every later row.

**Cause.** Both keep a subscription, but not its list of tables. [The earlier fix](upgraded-subscriber-gives-snapshots.md) rests on a note that only version 3 writes, and no dump carries.

**Fix.** `read_at` is refused while a subscription has no tables, if a publisher's rows could get in: before version 3, without any ledger, or with a table that has `txn` and is no ledger.
The update writes the note if such a subscription exists and `spanclock.commits` has a number that the database's sequence never gave out.

**Rejected.** Refusing beside every subscription without tables would stop a database of ledgers whose publication is merely empty. Writing the note for every one would close the whole past of
each restored database that subscribes to anything.

**Cost.** Such a database refuses snapshots until the subscription is refreshed to some table or dropped, even if it never was one to the stamps. While a subscription has no tables,
`read_at` reads `pg_class` and `pg_trigger`: a tester measured 17 ms at 3,000 partitions, against 0.1 before.

**Left.** An upgraded subscriber of version 1 or 2 that has no stamp above its own sequence leaves the update no evidence. If it is updated before the refresh, and has only ledgers, it acts like a
restored one: a new database, whose snapshots never change, and whose ledgers [refuse the publisher's rows](ended-restore-stops-subscription.md) once it is in use. A table that keeps numbers
under another name than `txn`, beside a ledger, is not seen.

**Tests.** The case `dormant_subscription_changes_snapshot`, and two tests of a subscription without tables in `subscription_test.py`. The case `subscriber_takes_over_with_fewer_rows` demanded a
snapshot from a restored subscriber that still had its subscription. It now drops that first, as it does for the others.
