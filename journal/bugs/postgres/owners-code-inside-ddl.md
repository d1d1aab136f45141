# An owner's code changed a snapshot from inside a command

**Found by** a tester of the PostgreSQL extension, a model. A partition key's function deleted rows while `CREATE OR REPLACE
TRIGGER` had the guard off, or changed `search_path` during an `ATTACH`.

**Cause.** The guard was repaired only at the command's end, and found its tables by name.

**Fix.** [Judge objects by id](ddl-slips-past-guards.md). Disabling, replacing or renaming a guard is refused at the
moment that it happens.

**Cost.** Replacing a guard used to be undone silently, and is now an error.

**Tests.** The case `owners_code_inside_ddl`, and `test_the_triggers_stay` in `tests/postgres/ddl_test.py`.
