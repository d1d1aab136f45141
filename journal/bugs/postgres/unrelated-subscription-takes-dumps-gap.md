# An unrelated subscription deleted a dump's gap

Found by a tester of the fixes for version 4, a model. After the takeover was reopened, a snapshot of [10, 20] gave [10].

**Cause.** `delete_dumps_gap` took any publisher for the dump's original.

**Fix.** A dump names its database, by the server's system identifier and the database's oid. The command that subscribes asks the publisher, and deletes the gap only if it is that one.
A physical copy passes for it, but has a gap of its own, which the operator must have brought over before reopening.

**Rejected.** Waiting for a stamp that continues the original's numbers. Databases that began under an earlier release all have much the same numbers, and so do copies of one template. A quiet publisher sends none.

**Cost.** One more connection to the publisher, from a restored database that was never used. If it fails, or the original has been through `pg_upgrade`, the gap stays.

**Tests.** The cases `unrelated_subscription_takes_dumps_gap` and, for the true original, `seeded_subscriber_stays_closed`.
