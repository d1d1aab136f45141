# A rolled-back change made a new column count as old

Noted as a lead by a tester of the fixes to PostgreSQL, a model. A transaction renamed an enum's value, gave a ledger a column of that type, altered the column under a savepoint and
rolled that back. Its commit was refused, though no snapshot had shown the column.

**Cause.** The catalog row that was rolled back had no hint bit yet, so it passed for another transaction's.

**Fix.** `is_new_column` asks the commit log too. It costs nothing else.

**Test.** `test_a_column_is_still_new_after_a_change_that_was_rolled_back` in `ddl_test.py`.
