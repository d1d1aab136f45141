# Five kinds of DDL changed a finished snapshot

**Found by** a tester of the PostgreSQL extension, a model. They were a change of type without a rewrite, a rename through a
parent, a child made after the transaction's snapshot, a queued `DETACH CONCURRENTLY`, and a trigger that named its function
without the schema.

**Cause.** The guards guessed from a statement's text, before it had its locks, or read the catalogs with an old snapshot.

**Fix.** Judge objects by id. PostgreSQL's object hook names what a command has changed, once it has the rights and the
locks. `guard.c` judges that on the catalogs as they are now. `DETACH CONCURRENTLY` is refused at its first commit.

**Cost.** A ledger with rows can't change a column's base type, even from `timestamp` to `timestamptz`; `varchar` to `text`
is allowed.

**Tests.** The case `ddl_slips_past_guards`, and `tests/postgres/ddl_test.py`.
