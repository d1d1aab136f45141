# Any role could crash the server

**Found by** a tester of the PostgreSQL extension, a model. A statement trigger that called `spanclock.refuse_change` ended
every session with a segmentation fault.

**Cause.** The function read the inserted row, which such a trigger doesn't have.

**Fix.** It accepts an insert only from an `AFTER` trigger on rows, and refuses the statement otherwise.

**Tests.** The case `statement_trigger_crashes_server`, and `tests/postgres/rights_test.py`.
