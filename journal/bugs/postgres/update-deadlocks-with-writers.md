# The update deadlocked with writers

**Found by** a tester of the PostgreSQL extension, a model. From version 1, under inserts, it failed with 40P01.

**Cause.** It locked the sequence and then the ledgers. An `INSERT` takes them in the other order.

**Fix.** From version 2 it keeps no writer from a ledger, and waits for no reader. From version 1 it must lock all ledgers,
so each try gives up before PostgreSQL would look for a deadlock. After ten tries it waits for as long as it takes, so that
it can't starve; a writer may then lose a deadlock, and is rolled back.

**What failed.** Locking the ledgers first still deadlocks with a transaction that calls `txn()` first, or writes to two.

**Cost.** Writers are held up for at most half of `deadlock_timeout` in each try.

**Tests.** The case `update_deadlocks_with_writers`, and `test_no_commit_fails_or_is_lost_while_it_updates` in
`tests/postgres/update_test.py`.
