# The update stopped a subscription with two_phase

Found by a tester of clients and connectors, a model. `ALTER EXTENSION spanclock UPDATE` waited for the worker's prepared transaction, and the worker's next stamp queued behind the
update. PostgreSQL saw no deadlock, so both stood until a cancel. The update from version 1 did the same after its tenth try.

**Cause.** The update must lock `spanclock.commits` to give it triggers, and waited for that without end.

**Fix.** In a database that subscribes to the stamps ([its `two_phase` option doesn't tell](two-phase-slot-changes-snapshot.md)), each try gives way, until `lock_timeout` if that is set. Other databases wait as before: there a loop could hide a real deadlock.

**Cost.** Replication lags meanwhile, and the update needs a moment when nothing is prepared.

**Tests.** The case `update_stops_two_phase_subscriber`, and the two tests of `update_beside_a_prepared_stamp` in `subscription_test.py`.
