# A rolled-back `use_scope` stopped a subscriber from following

Found by a tester of the fixes to subscribers and dumps, a model. The subscriber kept its old scope when its publisher's changed. No release had this.

**Cause.** [An earlier fix](publisher-changes-subscribers-scope.md) recorded who had chosen the scope in place, which outlasts a rollback.

**Fix.** It records the worker's transaction, and compares that with the row's own. It keeps the one before too, since a worker may roll back.

**Tests.** The case `rolled_back_scope_stops_following`, and `tests/postgres/subscription_test.py`.
