# Reopening a gap reopened older ones

**Found by** a tester of the PostgreSQL extension, a model. The manual's `DELETE`, after a synchronous promotion, also
deleted the gap of an earlier asynchronous one. A snapshot then lost a row.

**Cause.** It named all promotions, and the gap that was meant had not even been written yet.

**Fix.** `reopen_last_promotion()` uses the clock, and deletes only a gap that covers exactly one step of the timeline, the
last.

**What failed.** "The newest gap" may cover two promotions.

**Cost.** One more procedure. It refuses if PostgreSQL skipped a timeline's number.

**Tests.** The case `reopening_gap_reopens_older_ones`, and `tests/postgres/replication_test.py`.
