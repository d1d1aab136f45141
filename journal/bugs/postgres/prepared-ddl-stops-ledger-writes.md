# A prepared CREATE TABLE stopped a ledger's writers

**Found by** a tester of these fixes, a model. A `DROP COLUMN` on an unrelated table waited for it, and all other DDL queued
behind that with its locks. No release had this.

**Cause.** The first fix of [an open rename](open-rename-changes-snapshot.md) took one lock for the whole database, which
a prepared transaction keeps.

**Fix.** The lock is on the type or function in question. A table's own row type is not locked, or a restore in one
transaction would need several times as many locks.

**Left.** A new table whose column has another table's row type waits for a prepared `DROP COLUMN` of that one, as it must. Other new tables don't.

**Tests.** The case `prepared_ddl_stops_ledger_writes`.
