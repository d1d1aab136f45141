# A padded `NULL` was taken for an id

Found by the tester of the fixes to `order`, a model.
In a table printed by mysql, a proved ledger exited 3.

**Cause.** [The first fix](after-list-is-misread.md) compared the cell with its padding.

**Fix.** `is_missing` trims it. It cost nothing.

**Test.** `tests/cases/ledgers/padded_null_is_an_id.py`.
