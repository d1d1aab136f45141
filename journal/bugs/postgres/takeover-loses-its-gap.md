# Subscribers took over with no gap

Found by the tester of backup and replication, a model. They gave [10] for the publisher's [10, 20]: after a restore, under version 2, and after a
drop that was rolled back.

**Cause.** No dump carried the note that the database subscribes, version 2 has no place for it, and it was cleared before the drop was committed.

**Fix.** A subscriber's dump has a gap that no other has, and restoring that sets the note. Under version 2 the end of the subscription adds the gap
itself. The marks follow a drop only after its commit. A subscription that an older library dropped under version 2, and a dump of version 1 or 2,
still leave no trace.

**Cost.** `reopen_last_promotion` can't share a transaction with `DROP SUBSCRIPTION`.

**Tests.** The cases `restored_subscriber_takes_over_without_gap`, `restored_subscriber_with_other_column_reads`,
`takeover_under_version_two_has_no_gap`, `rolled_back_takeover_after_upgrade_loses_gap`.
