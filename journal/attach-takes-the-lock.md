# ATTACH PARTITION takes an exclusive lock

## The problem

A snapshot must be the same in every session. PostgreSQL's `ATTACH PARTITION` waits for no reader, and a backend can keep a plan that
lacks the new partition: [one that was cached](bugs/postgres/open-reader-misses-attached-rows.md), or
[one that it was making](bugs/postgres/plan-made-beside-attach-stays-stale.md). 0.4.0 listed what was left of that as a rare exception.
It needs no fault. The case `attach_under_load` has two writers, and two auditors that force generic plans and reconnect often.

## Options

| option | result |
| --- | --- |
| Refresh plans in `read_at`, and signal the other sessions (0.4.0) | 5 of 60 attaches gave a wrong snapshot. An earlier study, by a model, had 4 and 7 of 60, and 1 with default plans. Nothing can reach a session that never loads the library, at a moment that is known to be after its planning. |
| Lock the parent, and wait without end (tried before 0.4.0) | No wrong snapshot, but six plain uses stalled or deadlocked. |
| Try for the lock without queueing | Not built. It would hold up no writer, but overlapping writers never leave the table free. |
| **Lock the parent, and wait 500 ms at most** | 0 of 60, twice. No `ATTACH` was refused. |

The slowest write took 78 and 27 ms with the lock and 44 ms without, on a crowded machine, so the runs show no cost and could hide a small one.

The wait also ends within half of `deadlock_timeout`. A writer that queues behind the `ATTACH` then never finds a deadlock, and is not
ended for one. The lock is logged, so a standby's readers are covered too. The extension's SQL is unchanged, and stays at version 3.

## The cost

`ATTACH` fails beside a transaction that holds the ledger for over 0.5 s. The wrong guess of 0.4.0 was that this is worse than a rare
wrong answer. An error can be repeated, and a wrong snapshot is never noticed.

Two loaders that each made their table with `LIKE` hold the ledger against each other. One fails, and not always by the timeout: if the
first is already waiting when the second asks for `ATTACH`'s own lock, PostgreSQL reports a deadlock at once, before any of our code runs.
So callers must expect both codes. By reading, a plain repeat could fail the other loader in turn, so the hint also names `LOCK`.

## Tests that changed

| test | change |
| --- | --- |
| `open_reader_misses_attached_rows` | A refused `ATTACH` is repeated once the reader's transaction has ended. The same answers are compared. |
| `attach_stalls_writers_behind_second_report`, `attach_stops_two_phase_subscriber` | A refused `ATTACH` is repeated, and must work. The limits are the same. |
| `two_loaders_deadlock_at_attach` | The loader that fails repeats once, with `LOCK`. Both must commit. |
| `standby_reader_misses_attached_rows` | The replay may end the reader, which then asks again. It is still wrong without the lock. |
| `attach_changes_snapshot` | It passed untouched, but only because its `ATTACH` was now refused. Its auditor no longer holds the ledger, so the `ATTACH` commits. |
| the cached plan's test in `ddl_test.py` | It demands the refusal, and then the new rows. |
