# Temporary objects took a whole ledger

**Found by** a tester of the PostgreSQL extension, a model. `ALTER TABLE ... OF` a temporary type lost the ledger at the
session's end. A temporary function in a domain's default lost a column.

**Cause.** The same as for [a temporary type](temporary-type-drops-column.md).

**Fix.** The same.

**Tests.** The case `temporary_objects_take_ledger`, and `tests/postgres/ddl_test.py`.
