# An open rename of an enum's value changed a snapshot

**Found by** a tester of these fixes, a model. While the rename was uncommitted, the ledger got its first partition and a
row. A time gave 'debit', and then 'credit'.

**Cause.** The rename was judged once, and PostgreSQL takes no lock that keeps a type from getting new users.

**Fix.** As it commits, each transaction with DDL locks the types and functions that its changes use, and judges again. One
that has changed a type's values, or made something depend on a temporary object, locks that exclusively.

**What failed.** One lock for the whole database [stopped unrelated work](prepared-ddl-stops-ledger-writes.md).

**Cost.** Each change's dependencies are walked again at the commit.

**Tests.** The case `open_rename_changes_snapshot`, and `tests/postgres/ddl_test.py`.
