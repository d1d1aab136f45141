# A statement went on writing after its proposal

**Found by** a tester of the PostgreSQL extension, a model. An `INSERT` that called `propose` from its own values added rows
below a finished snapshot. The tester also saw a cursor `FOR UPDATE` lock a row after `propose`.

**Cause.** Later writes were found by counting commands, which misses one that is running already. No partition was locked
yet, so no floor was announced either.

**Fix.** A ledger's new row makes an earlier proposal stale, and so does any run of the executor that writes or locks rows.
The commit then fails with 25000, unless `propose` is called again.

**What failed.** Refusing the row itself would break proposing again.

**Cost.** Two hooks on each query, which return at once in a transaction without a number.

**Tests.** The case `propose_in_statement_backdates`, and
`test_a_statement_that_began_before_the_proposal_may_not_go_on_after_it` in `tests/postgres/extension_test.py`.
