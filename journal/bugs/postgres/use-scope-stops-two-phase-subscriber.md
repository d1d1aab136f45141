# use_scope stopped a subscription with two_phase

Found by a tester of clients and connectors, a model. `use_scope` on the subscriber waited for a prepared transaction, and the worker's next stamp queued behind it, so the
`COMMIT PREPARED` never came. No release had this.

**Cause.** [The worker's floor](prepared-on-subscriber-changes-snapshot.md) came with a lock on `spanclock.timescale`, as a commit's does.

**Fix.** The worker takes the floor alone. Its stamps are the publisher's, and were past when they were prepared, so they don't need the subscriber's scope. Snapshots still wait for them.

**Test.** The case `use_scope_stops_two_phase_subscriber`.
