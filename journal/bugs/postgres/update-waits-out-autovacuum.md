# A subscriber's update waited out autovacuum

Found by a tester of the fixes to PostgreSQL, a model. The update, and the database's own stamped writes behind it, hung for as long as autovacuum worked on `spanclock.commits`. No release had this.

**Cause.** [Its tries give way](update-stops-two-phase-subscriber.md) sooner than `deadlock_timeout`, and only a wait of that length cancels autovacuum.

**Fix.** It first takes `SHARE UPDATE EXCLUSIVE` with an ordinary wait. That conflicts with autovacuum, but not with the worker. The update from version 1 does the same.

**Test.** The case `update_waits_out_autovacuum`.
