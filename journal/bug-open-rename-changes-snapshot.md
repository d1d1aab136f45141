# An open rename of an enum's value changed a snapshot

**Found by** a tester of these fixes, a model. While the rename was uncommitted, the ledger got its first partition and a
row. A time gave 'debit', and then 'credit'.

**Cause.** The rename was judged once, and PostgreSQL takes no lock that keeps a type from getting new users.

**Fix.** Each transaction with DDL takes one lock as it commits, and judges its changes again. It takes it exclusively if it
has changed a type's values, or made something depend on a temporary object.

**What failed.** Not taken: locking all that each changed table depends on would multiply the locks of a restore in one
transaction.

**Cost.** Such a commit waits for the other commits with DDL, and for prepared transactions with DDL; they wait for it.

**Tests.** The case `open_rename_changes_snapshot`, and `tests/postgres/ddl_test.py`.
