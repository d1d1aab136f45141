# A crash undid a discard that a snapshot had shown

**Found by** a tester of the PostgreSQL extension, a model. With `synchronous_commit = off`, a time gave [20], and after a
crash [10, 20].

**Cause.** Another commit closed the time while the discard was open, so the reader found nothing to flush.

**Fix.** `discard_snapshots` announces a floor first, as a commit does. No time is closed until it has ended, so the next
snapshot flushes its commit.

**What failed.** Calling `txn()` in it would need the clock, and a ledger must be removable without one.

**Tests.** The case `discard_undone_by_crash`.
