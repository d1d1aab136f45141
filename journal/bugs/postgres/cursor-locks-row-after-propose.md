# A cursor locked a row after propose

**Found by** a tester of the PostgreSQL extension, a model. It read a later commit's row `FOR UPDATE`, and committed with a
stamp 100 ms below that one.

**Cause.** A cursor takes its command's number when it is declared, so the count of commands didn't change.

**Fix.** The same as for [a statement that goes on](propose-in-statement-backdates.md).

**Tests.** The case `cursor_locks_row_after_propose`, and `tests/postgres/extension_test.py`.
