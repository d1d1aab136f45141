# A dump beside a schema's swap, which was taken back, lacked rows

Found by a tester of the fixes to PostgreSQL, a model. Two schemas swapped their names while a dump copied a ledger, and swapped them back before its check. The dump exited 0, and a snapshot
of [10, 20] came back empty. A primary's dump always had this, and a standby's since [the rename logs one lock](schema-rename-kills-standby.md).

**Cause.** The check compared only the name in the snapshot with the present one.

**Fix.** It looks at each version of the schema's row that was committed since the snapshot. Failing on any new version would have let a `GRANT` fail a dump.

**Tests.** The case `standby_dump_beside_swap_and_back`, and `test_a_dump_fails_if_a_schema_has_had_another_name_meanwhile` in `restore_test.py`.
