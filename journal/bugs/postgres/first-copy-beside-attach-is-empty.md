# A subscriber's first copy beside an ATTACH was empty

**Found by** a tester of the fixes to PostgreSQL, a model, by reading. A table was attached, or made a ledger, between the
snapshot of a logical subscriber's first copy and its lock. The subscriber got none of 1,000 rows, and called the table ready.

**Cause, fix and cost** are those of [the dump of one table](table-dump-beside-attach-is-empty.md).

**Test.** The case `first_copy_beside_attach_is_empty`.
