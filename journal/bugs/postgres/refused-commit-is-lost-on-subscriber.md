# A subscriber lost a commit that had failed

Found by the tester of backup and replication, and a tester of clients and connectors, both models. The publisher had [10, 20, 30], and the subscriber
[10, 30].

**Cause.** A worker sets its position past a transaction before the commit. If the clock refused, or a restart ended the wait, its next commit saved
that position: the one that disables the subscription, or drops its temporary tables.

**Fix.** An abort in a worker clears the position. Refusing `disable_on_error`, or ending the worker, would have missed the temporary tables.

The case then set no scene in 14 of 20 runs. Its crash came just after a table's first copy, whose end PostgreSQL notes without a flush, after it has
dropped the slot. The worker then failed for ever. A worker that has loaded the library now flushes that note.

**Cost.** One flush for each change of a subscribed table's state.

**Tests.** The cases `refused_commit_is_lost_on_subscriber`, `refused_commit_is_lost_beside_temporary_table`, `restart_in_commit_wait_loses_fed_row`.
