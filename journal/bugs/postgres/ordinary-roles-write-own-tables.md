# Ordinary roles discarded the past, reopened gaps and stopped commits

Found by the tester of ledgers, and the tester of backup and replication, both models. Roles with `pg_write_all_data` or default privileges changed
[10, 20] to [20], or made every write fail with XX001.

**Cause.** Only rights guarded the extension's tables.

**Fix.** From version 4 a trigger on each lets only a superuser or a restore write it. Nobody can add another trigger to them. The right to restore
takes a grant on the table itself, and the script takes back default privileges. A superuser can still overwrite the marks.

**Cost.** A role that was granted the tables can no longer call `use_scope` or delete stamps. Tools that need a trigger on `spanclock.commits` are
refused; an `AFTER` trigger had made every commit fail.

**Tests.** The cases `plain_role_discards_and_reopens`, `writer_forges_a_discard`, `update_of_origin_stops_commits`,
`after_trigger_on_stamps_stops_commits`.
