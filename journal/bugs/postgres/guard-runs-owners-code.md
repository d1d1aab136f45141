# The guard ran an owner's code as the superuser

**Found by** a tester of the PostgreSQL extension, a model. An owner put a function of its own in a partition key, and ran
`COMMENT ON TRIGGER`. The function ran as postgres.

**Cause.** At each command's end the guard became the superuser and remade the triggers. That builds the partition key, which
folds its constants.

**Fix.** [No borrowed rights](definer-trigger-gives-rights.md). The guard also touches no trigger that is right.

**Tests.** The case `guard_runs_owners_code`, and `tests/postgres/rights_test.py`.
