# A subscriber that had chosen a scope never got in sync

Found by a tester of PostgreSQL, a model. Under a publication of all tables, the copy of `spanclock.timescale` failed at each try. 0.3.0 was right.

**Cause.** That table now has a unique index, which refused the publisher's row beside the subscriber's own.

**Fix.** A subscription's row is dropped if there is one already. In 0.3.0 the first row was the one in use too.

**Test.** The case `subscriber_with_a_scope_never_syncs`.
