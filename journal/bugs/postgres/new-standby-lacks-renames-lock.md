# A new standby lacked the lock of a schema's rename

A lead from a tester of clients and connectors, shown by a tester of the fixes, both models. A standby was made while a swap of schemas was open. The swap committed during a dump there, which exited 0,
and a snapshot of [10, 20] came back empty.

**Cause.** [The lock](schema-rename-kills-standby.md) is only written to the WAL, so no checkpoint lists it.

**Fix.** It is written again just before the commit. `PREPARE TRANSACTION` really takes it, since the commit may come much later.

**Cost.** While such a rename is prepared, `read_at` and dumps wait.

**Left.** By reading: a standby that starts from a checkpoint between those last two records lacks it, which matters only if a dump passes its check before the commit is replayed.

**Tests.** The case `new_standby_lacks_renames_lock`, and `test_a_prepared_rename_stops_dumps_on_a_standby_that_is_made_later` in `replication_test.py`.
