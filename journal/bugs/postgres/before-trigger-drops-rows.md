# A hand-made trigger dropped committed rows

**Found by** a tester of the PostgreSQL extension, a model. With a `BEFORE INSERT` trigger on `spanclock.refuse_change`, an
`INSERT` committed and the ledger stayed empty.

**Cause.** The function returns null for a row that it accepts, which in that kind of trigger skips the row.

**Fix.** As for [the crash](statement-trigger-crashes-server.md), the statement is refused. Such a trigger can be dropped
without discarding snapshots, or one slip would stop the ledger.

**Tests.** The case `before_trigger_drops_rows`, and `tests/postgres/rights_test.py`.
