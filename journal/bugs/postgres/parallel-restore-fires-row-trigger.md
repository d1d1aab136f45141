# A parallel restore ran a user's trigger on restored rows

Found by the tester of clients and connectors, a model. A partitioned ledger had a `BEFORE INSERT` trigger that set a time. In 26 of 30 runs of `pg_restore -j 8` a snapshot had other values, with no warning. 0.5.0 does the same.

**Cause.** `pg_restore` makes a parent's trigger without waiting for the partitions' rows. A restore of the schema and then the data does so for any table. The checksum covered only ledgers with a generated column.

**Fix.** A dump sums all columns of a ledger with such a trigger, and the first use refuses the past if they differ. An older dump has no sums. So a database that was never used
notes each such trigger that is made on an empty table, and refuses such a dump's past if that table has come to hold a ledger's rows.

**Failed.** Having the guard note each restored row that had passed a trigger. 9 of 30 restores were still wrong: the user's trigger, and the rows, may come before the guard does.

**Rejected.** Keeping the trigger from running: the library isn't loaded until after it has. Failing the restore: that would also stop those whose trigger only checks rows.

**Cost.** A dump and the first use hash each row of such a ledger. That was not timed. Its `xml` with an empty first line, or a type's new attribute before the first use, now costs the past. An old dump loses its past even if the trigger changed nothing. The rows stay changed, so one must restore again.

**Left.** A dump of version 4 has no checksum for a trigger that only the new database has. In an older dump, it goes unnoticed if a trigger drops all of a table's rows, or is made halfway through those of a dump with `--inserts`. None of these was played.

**Tests.** The cases `parallel_restore_fires_row_trigger` and `data_after_schema_fires_row_trigger`, and `test_a_trigger_on_restored_rows_costs_the_past_unless_a_checksum_clears_it`.
