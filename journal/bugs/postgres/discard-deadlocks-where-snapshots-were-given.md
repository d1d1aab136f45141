# A discard deadlocked with a subscription's worker

Found by a tester of the fixes for version 4, a model. On a subscriber that had once given a snapshot, a drop under `discard_snapshots` failed, or stopped the subscription.

**Cause.** The worker locks the ledger and then reads the gaps. A discard locked out all readers of the gaps, and then wanted the ledger.

**Fix.** A discard takes `EXCLUSIVE` on the gaps. Whatever must wait for it takes `ROW SHARE`, and the worker only `ACCESS SHARE`. That mode doesn't reach a standby, so the discard also locks the manifest, as a schema's rename does.

**Cost.** A discard and the rename of a ledger's schema wait for each other.

**Tests.** The case `discard_deadlocks_where_snapshots_were_given`. `test_a_discard_stops_dumps_on_the_standby` holds what the old lock did there.
