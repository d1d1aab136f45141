# Reading the clock stopped a subscriber that was seeded from a dump

Found by a tester of clients and connectors, a model. One `SELECT spanclock.now()` there, by any role, made the worker fail on every later row. It does in 0.3.0 too.

**Cause.** A dump brings the ledgers' triggers, which take rows with a publisher's numbers only until the database's first use. Reading the clock counted as that.

**Fix.** While a database that was never used subscribes to the stamps, `now`, `wait_past` and `use_scope` don't end its restore. It gives no snapshots meanwhile, and the first use
after the subscription checks the stamps and writes the gap as before. It costs nothing else.

**Left.** [A use before the subscription, or a stamp of its own](ended-restore-stops-subscription.md).

**Tests.** The case `reading_the_clock_stops_seeded_subscriber`, and `test_reading_the_clock_leaves_a_seeded_subscriber_s_ledgers_open` in `subscription_test.py`.
