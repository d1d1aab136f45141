# A trigger's name let TRUNCATE through

**Found by** a tester of the PostgreSQL extension, a model. A table was attached with a trigger of its own named
`spanclock_truncate`. It never got the guard, and its owner emptied it.

**Cause.** The guard trusted the name.

**Fix.** [Judge objects by id](ddl-slips-past-guards.md): a trigger counts only with the right function, events and
timing, and no condition.

**Tests.** The case `named_trigger_lets_truncate_through`.
