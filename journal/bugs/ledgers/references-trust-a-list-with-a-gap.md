# A ledger with an unlisted event was proved

Found by the tester of ledgers and PostgreSQL, a model. Under `--by after`, an event that no reference named showed that
a list was lost. A false claim between two other events was proved, with exit 0.

**Cause.** The verdict counted only claims, and the exit code looked at unlisted events only if that verdict was
unproved. A file of one event did the same under `--by file`.

**Fix.** `best_verdict_with` keeps a check or a join with any unlisted event from being proved, and such a check has no
resolution.

**Cost.** None.

**Test.** `tests/cases/ledgers/references_trust_a_list_with_a_gap.py`, and
`Lists.AnUnlistedEventLeavesALedgerUnprovedThoughNoClaimNamesIt`.
