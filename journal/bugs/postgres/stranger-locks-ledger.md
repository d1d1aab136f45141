# A role with no grants stopped a ledger's commits

**Found by** a tester of the PostgreSQL extension, a model. Its `ALTER TYPE ... RENAME VALUE` queued for the ledger's
strongest lock.

**Cause.** The guard looked for rows at the command's start, before PostgreSQL had checked any right.

**Fix.** [Judge objects by id](ddl-slips-past-guards.md), which comes after that check.

**Tests.** The case `stranger_locks_ledger`, and `tests/postgres/rights_test.py`.
