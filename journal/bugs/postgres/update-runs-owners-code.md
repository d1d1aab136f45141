# The update ran an owner's code as the superuser

**Found by** a tester of the PostgreSQL extension, a model. `ALTER EXTENSION spanclock UPDATE` from version 1 ran a function
in an owner's partition key as postgres.

**Cause.** The script remade each ledger's triggers, for which PostgreSQL builds the keys with the caller's rights.

**Fix.** Before the guard makes a trigger, it opens the table and its partitions and builds each key as that table's owner,
restricted as under `VACUUM`. The script from 1 to 2 had to change, since it runs first. The one that 0.3.0 shipped is in
`tests/formats/0.3.0/postgres/`.

**What failed.** The first fix changed only the user. The owner's code still counted as part of the extension's script, where
any role may call `pg_extension_config_dump`, and so choose a condition that a superuser's `pg_dump` runs. That flag is
cleared too.

**Tests.** The case `update_runs_owners_code`, and `test_it_runs_no_owner_s_code_with_other_rights` in
`tests/postgres/update_test.py`.
