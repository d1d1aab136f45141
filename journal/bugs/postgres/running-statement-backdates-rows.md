# A running statement added old rows to a table that had just joined

**Found by** a tester of these fixes, a model. A function in an `INSERT` attached the statement's own table, and a time gave
[10] and then [10, 777].

**Cause.** A statement keeps the triggers with which it began. Version 2 was safe by luck: its guard ran an `ALTER TABLE`,
which refuses a table in use. The first draft of version 3 lost that.

**Fix.** No table joins a ledger while its session has it in use.

**Tests.** The case `running_statement_backdates_rows`, and `tests/postgres/ddl_test.py`.
