# A temporary type took a ledger's column

**Found by** a tester of the PostgreSQL extension, a model. An owner changed a column to a temporary domain, and
disconnected. PostgreSQL dropped the column with the domain.

**Cause.** A session's end fires no event trigger, so the hook on drops was not armed.

**Fix.** No ledger may depend on anything temporary, however indirectly: `catalogs.c` follows the dependencies. Two
transactions that can't see each other could still bring that about, so each is
[judged again as it commits](open-rename-changes-snapshot.md).

**What failed.** Checking the columns' own types misses [other ways](temporary-objects-take-ledger.md).

**Cost.** Each change of a table, type or function walks its dependencies.

**Tests.** The case `temporary_type_drops_column`, and `tests/postgres/ddl_test.py`.
