# A fake clock called a scope that it lacks `NOT_SYNCED`

Found by the tester of the library and its packages, a model. Code that retries refusals never ended under test.

**Cause.** Its record of scopes was empty, as is that of an agent which has yet to learn them.

**Fix.** It has the cluster's scope, so the others give `NO_SCOPE`.

**Cost.** None.

**Test.** `tests/cases/library/fake_clock_calls_a_lacking_scope_not_synced.py`.
