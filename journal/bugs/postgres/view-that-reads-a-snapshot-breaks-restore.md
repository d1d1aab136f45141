# A view that reads a snapshot breaks a restore

A lead from a tester, a model, that the extension's fixer reproduced. Open. A materialized view calls `read_at`. Its refresh fails a restore that is one transaction, and fails in any restore if it calls `now()` first. No wrong rows are given.

**Cause.** A snapshot ends the restore, by marks that outlast a rollback. So it is refused in a transaction that has restored the scope or may still restore rows.

**Considered, and not built.** `read_at` could answer a restore without ending it, [as `now()` does](clock-in-schema-breaks-restore.md). Nothing would then keep later stamps above a time that it gave while the clocks had jumped.
Waiting for the next sync instead would cost a poll for each call, which a view may make for each row.

**Test.** The open case `view_that_reads_a_snapshot_breaks_restore`.
