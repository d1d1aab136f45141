# Any role could run code as the superuser

**Found by** a tester of the PostgreSQL extension, a model. A role with no grants put `spanclock.keep_used_stamps` on a
temporary table of its own, and read a ledger that it had no right to.

**Cause.** The function was `SECURITY DEFINER`, and queried the unqualified name `deleted`. Without a transition table, that
was the role's own view.

**Fix.** No borrowed rights. The guards are in C, plan no query, and run as the caller; nothing is `SECURITY DEFINER`. Each
trigger function checks its table and its kind. This is version 3 of the extension, and the update replaces the function.

**What failed.** `REVOKE EXECUTE` leaves the triggers that are planted already working. Checking only the trigger's table
misses [the next hole](deleting-stamps-runs-owners-code.md).

**Cost.** Each `DELETE` from `spanclock.commits` reads every ledger, and can use no index.

**Tests.** The case `definer_trigger_gives_rights`, and `tests/postgres/rights_test.py`; `update_test.py` plants a trigger
before the update.

**Before the update.** Since 0.6.0 the library refuses such a trigger in a database that is still at version 2, as `test_no_role_plants_a_trigger_with_a_superuser_s_rights` shows.
[Other holes stay](../../what-a-database-cannot-tell.md) until the update.
