# Another event trigger's DDL made the guards forget their command

Found by a tester of PostgreSQL, a model. With an event trigger that runs DDL at `ddl_command_start`, a superuser could drop the triggers of `spanclock.commits`.
`DROP EXTENSION` after `discard_snapshots` was refused.

**Cause.** `postgres/guard.c` remembered one running command, and the inner one replaced it.

**Fix.** A command's end, or its failure, brings back the one that it interrupted.

**Test.** `test_another_event_trigger_s_ddl_changes_no_verdict` in `tests/postgres/ddl_test.py`.
