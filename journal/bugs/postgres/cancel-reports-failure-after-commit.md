# COMMIT failed although it had committed

**Found by** a tester of the PostgreSQL extension, a model. With early release and `log_min_duration_statement`, 10 of 10
commits that were cancelled in their wait failed with 57014, and all 10 rows were there.

**Cause.** The cancel was put off and not ignored, so the next check for interrupts raised it.

**Fix.** It is cleared after the wait, as after PostgreSQL's wait for standbys. Inside a procedure it is kept, and stops the
rest, or `statement_timeout` would be lost.

**Tests.** The case `cancel_reports_failure_after_commit`, and `tests/postgres/release_test.py`.
