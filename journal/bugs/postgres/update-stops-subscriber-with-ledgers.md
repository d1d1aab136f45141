# The update from version 1 stopped a subscriber whose tables are ledgers

Found by a tester of the fixes to PostgreSQL, a model. Version 1's triggers don't fire for a worker, so such a subscriber worked. After the update its worker failed on every row.

**Cause.** The update took any database with a scope for one in use, whose ledgers refuse a publisher's numbers.

**Fix.** One that subscribes to a ledger and to the stamps begins as never used, like [one that was seeded from a dump](reading-the-clock-stops-seeded-subscriber.md). It gives no snapshots while it
subscribes, and refuses its whole past afterwards.

**Left.** [A stamp of its own](ended-restore-stops-subscription.md) stops the subscription, as there.

**Test.** The case `update_stops_subscriber_with_ledgers`.
