# Reopening a gap also reopened a former publisher's

Found by a tester of PostgreSQL, a model. A database had been moved by a publication of all tables. After a later promotion, `reopen_last_promotion` also deleted an
older gap, and a time that had shown [10, 20] gave [10]. No release had this.

**Cause.** The move had copied the publisher's row of `spanclock.origin`, and the procedure went by both rows.

**Fix.** It goes by the database's own row, as the C code does.

**Test.** The case `subscribers_reopening_reopens_publishers_gap`.
