# A temporary dictionary took a ledger

**Found by** a tester of these fixes, a model. It was mapped into the text search configuration of the partition key. The
session's own cleanup was refused, but the next session that took over the temporary schema dropped the ledger.

**Cause.** Changes of such configurations were not judged. The hook on drops is no backstop, since that next session need not
have loaded the library.

**Fix.** They are judged too, and [again at the commit](open-rename-changes-snapshot.md), which closes the race of two
transactions. No extension may be temporary, since PostgreSQL doesn't say when something comes to depend on one.

**Tests.** The case `temporary_dictionary_drops_ledger`, and `tests/postgres/ddl_test.py`.
