# A copy of a subscriber never gave a snapshot

Found by a tester of the fixes to subscribers and dumps, a model. A database that was made with a subscriber as its template refused `read_at` for good, with no subscription to drop.

**Cause.** PostgreSQL copies `pg_subscription_rel`, which was all that the extension looked at, but not the subscription.

**Fix.** Only a subscription of this database counts. The copy takes over at its first use of the clock, and gets that gap.

**Test.** The case `copy_of_subscriber_never_reads`.
