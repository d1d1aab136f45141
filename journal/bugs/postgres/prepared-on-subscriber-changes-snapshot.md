# A former subscriber's prepared transaction changed a snapshot

Found by a tester of the fixes to subscribers and dumps, a model. A `two_phase` subscription left a transaction prepared. After the takeover one time gave [10], and after `COMMIT PREPARED` [10, 20].

**Cause.** A stamp that a worker applies announced no floor, so no snapshot waited for it.

**Fix.** Under `two_phase` it announces a floor of 0, which `PREPARE` keeps. A floor at each stamp would fill the lock table in the first copy.

**Cost.** Until such a transaction ends, every snapshot waits. `use_scope` [no longer does](use-scope-stops-two-phase-subscriber.md).

**Under version 2** no trigger announces it. There `read_at` waits for each transaction that has written to the stamps without locking the scope, as only a worker or a deletion does. The update waits for them too.

**Test.** The case `prepared_on_subscriber_changes_snapshot`, and `test_under_version_2_snapshots_wait_for_what_a_worker_has_prepared`.
