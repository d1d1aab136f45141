# Releasing PostgreSQL's locks before the wait

**Problem.** A commit waited under its row locks, so a busy row took one commit for each wait. On skewed transfers in a
cluster's scope of 3.8 ms, that left a tenth of the rate without stamps. Waiting after `COMMIT`, in plain SQL, had kept
three quarters or more, but nothing made it safe.

## Why it is safe

The wait under the locks gave one fact: whoever can see a row does so after its stamp. Everything else followed from that. It is
replaced by two rules, kept with one number for each database, H, the highest stamp released so far.

1. A commit takes a stamp above H. If it will release early, it raises H to that stamp in the same step, before its rows show.
2. When a transaction has made its last read, it notes H, and it doesn't end until that is past.

**What is seen is covered.** Say B sees or overwrites a row of A. If A waited under its locks, its stamp is past already. If not, A
raised H before its rows showed, and so before B's last read. So B's stamp is above A's, and B ends after A's stamp is past.
Chains through unstamped transactions need nothing more, since H never falls.

**Real order.** Say B ends before C asks to commit, on any server. All that B wrote or saw was past when B ended. C's stamp is at least the
latest edge of a later read, so it is higher. This is the old promise, with "its rows are seen" changed to "by a transaction that has ended".

**Snapshots.** A reader waits until T is past, and then for every commit whose floor is at most T. A commit keeps its floor until its
rows show, and its stamp is never below the floor. Neither step looks at when the writer waits. By rule 1, a snapshot that holds B holds all that B saw.

**Crashes.** H is in shared memory, and a crash loses it, while the rows stay. So a horizon at or above H goes into the WAL ahead of each
commit. It is put 10 ms ahead, to be written 100 times a second and not 30,000. The first query after a restart makes it H. A
standby does the same at every query, after taking its snapshot: if that shows a commit, the horizon before it has been replayed.

**Two phases.** A proposal is above H, by rule 1. The agreed stamp is then waited out under the locks, before `PREPARE` returns, so it needn't
raise H. It mustn't either: it may be seconds ahead, and everyone would wait for it.

**A clock that refuses** after the commit can't undo it, and success would be a lie. The session waits 3 s, and then ends without a reply.
The client knows what it would after a crash. Everyone who could have seen the rows meets the same fate, until one wait succeeds.

Sessions that release early can share a database with ones that don't, since both rules bind all of them. So the setting needs no protocol to change it.

## Choices

| option | why not, or why |
| --- | --- |
| Readers wait only for the rows that they touched | It needs a stamp lookup for each row, and an absent row is something seen too. With a steady flow of commits it gains only for cold rows. |
| Load the library for each session of the database, with no restart | Sessions that are open already, or whose role has its own list, would not wait. |
| Bound how far ahead a released stamp may be, and sleep that long after a crash or a refusal | It needs no horizon and no closed connections. But it trusts the local timer just when the clock is in doubt, and wide scopes, which gain most, would keep their locks for the excess. |
| Take the highest stamp from `spanclock.commits` after a crash | A scan of the whole table, and on a standby for each query. |
| Wait in the commit callback | PostgreSQL still holds the locks there. The callback for released resources runs after them, and before the reply, for rollbacks too. |

**A mistake, found by writing the argument.** H was first cleared once it was past, to spare readers the clock. A commit that had read its
latest edge, and was then held up until H was cleared, could be stamped below the row that it overwrote. H now stays, beside a flag.

## What checks it

`history_test.py` has 13 clients count, read, roll back, commit in two phases and audit, on a server whose stamps are 15 ms ahead,
through five crashes. A second server beside the clock's servers is the witness. `release_test.py` puts a stamp seconds ahead, and tries one situation at a time.

| taken out | histories | situations |
| --- | --- | --- |
| the wait of unstamped transactions | fail | 5 fail |
| the wait at a rollback | fail | 2 fail |
| rule 1 | pass: one host's latest edge seldom steps back | 1 fails |
| the horizon | pass: a restart outlasts 30 ms | 3 fail |
| the floors | fail | pass |

The histories once showed a transaction that ended early. In that run psycopg had logged a `ROLLBACK` that a crash cut short, and had gone on as if it had
ended. The test now sends the command itself, and then passed 20 runs of 20.

A test of `LISTEN` first passed with the wait taken out, because the writer wakes listeners only after its own wait. It now has another session wake them.

`promises_test.py` is the independent check. Its promises are those of the manual, and its clients make 19 kinds of transaction, with savepoints, cursors, `COPY`, parallel
workers and procedures. Two primaries and their standbys take cancels, kills of backends and postmasters, paused agents that refuse, and failovers. Links are lopsided, so that a span begins at
the truth and a wait that is cut short shows. It found no fault in its records. Each of ten planted faults failed it: the five above, no wait at all, none on standbys, none under the locks, and a wait that
a cancel or a refusal ends. The horizon's went unseen with stamps 200 ms ahead, and was caught with 400 ms and more kills.

Its author also found three ends that came before the wait. Queries on a `replication=database` connection never waited, since we had asked
what kind of process it was, and not whether it has a client. They wait now. The other two are in the manual instead. PostgreSQL sends an error's text
before it aborts, while the locks are still held, and its hook there runs only for messages that are also logged. And a session that is told to end must not be held up.

## What it gained

All but the last of these runs shared 32 cores with other work. The aim was 75% of the rate without stamps, on skewed transfers from 64 clients in the cluster's scope.

| runs | load | no stamps | wait under the locks | early release |
| --- | --- | --- | --- | --- |
| 3 of 3 s, before the cuts below | 41 | 1,099 (762 to 1,630) | 242 | 690 (591 to 1,558) |
| 5 of 5 s | 30 | 2,573 (765 to 2,623) | 350 | 2,346 (935 to 2,515) |
| 11 of 2 s | 31 | 2,028 (790 to 2,671) | 320 | 2,037 (574 to 2,369) |
| 12 of 2 s | nothing else | 3,826 (3,671 to 4,197) | 373 | 3,291 (2,949 to 3,570) |

The first row's 63% is below the aim, but its runs differ twofold among themselves. The quiet machine kept 87%, and 78% in its worst round. On the busy one, a read beside the transfers went from 0.8 to 8.2 ms, and
`read_at` from 9.7 to 17.6 ms, since it waits for T and then again at its end.

## The bookkeeping

The other aim was that a site's scope should cost uniform rows under 12%. It had cost 17% on a quiet machine. Rates were too noisy to show a point or two,
so these are shares of the backends' CPU time, by `perf`, in two runs each.

| part | before | after | change |
| --- | --- | --- | --- |
| finding the timescale's table and reading its row | 1.6, 1.8 | under 0.1 | remembered until a trigger announces a change |
| `txn()` | 0.8, 0.8 | 0.3, 0.4 | the sequence's id is remembered too |
| checking the inserted rows | 1.7, 1.7 | 0.7, 0.7 | in C; a `WHEN` clause is parsed for each statement |
| the floor and the marks | 0.6, 0.8 | 0.5, 0.8 | |
| the row in `commits` | 3.2, 3.5 | 3.7, 3.4 | none: it is written during the wait |

We had guessed that six points could go, and three did. **The default still misses the aim:** 21% at a load of 33, and 19% at 63. The rest is the wait itself. With
servers side by side under one load, a transfer took 40% more CPU time than without stamps, and 12% more with the wait cut out (medians of seven). One plain sleep in place of the library's naps and spin
gave 32%, within the noise, and only spinning gave 52%. Early release has no such sleep, because the flush outlasts a site's wait. It cost 9% and 12% in the same two runs.

## A second try at the 12%

**Measuring on a busy machine.** Turns of 2 s had differed twofold. So each variant got a database of its own in one server, with four clients, and all ran
at once. The same code twice then gave 14.5% and 14.5%, and 29.1% and 28.8% more CPU time (medians of 31 rounds, at a load of 40). The likely ones then took
turns on a quiet machine, with 64 clients, in 12 rounds. Costs are of the rate without stamps, with their quartiles.

| the wait | side by side, 9 rounds | more CPU time there | quiet |
| --- | --- | --- | --- |
| the library's: a nap, and a short spin | 14.2% | 32% | 17.0% (15.3 to 18.8) |
| one sleep, with the timer's slack set once for good | 14.8% | 32% | 16.3% (15.5 to 17.2) |
| one sleep, with the usual slack | 16.2% | 30% | |
| the usual slack, and a sleep that is 55 µs short | 13.6% | 30% | |
| `sched_yield` in a loop | 17.5% | 49% | 16.1% (14.9 to 17.2) |
| spinning | 15.7% | 55% | 18.0% (17.2 to 18.5) |
| first sleep until the flush under way has ended, with no timer | 19.6%, in the run below | 21% | 17.3% (15.8 to 19.2) |
| none at all, which is wrong | 4.6% | 16% | 8.5% (7.5 to 9.9) |
| early release | 4.5% | 17% | 9.5% (7.5 to 11.0) |

We expected yielding to win where cores are idle, as it never oversleeps. It gained under a point, inside the noise, for 6% more of the machine's CPU time. Sleeping behind the
current flush seemed free, since a commit does that anyway. It does save the timer's CPU time, but the commit then misses the next flush.

| the bookkeeping, side by side, 31 rounds | cost | more CPU time |
| --- | --- | --- |
| as it is | 14.5% | 29.0% |
| the row in `commits` written without the executor | 14.8% | 28.7% |
| the clock read first, and the marks during the wait | 14.8% | 27.7% |
| no look at the marks, which is the most that a cache could gain | 13.8% | 26.9% |
| no floor | 14.4% | 27.6% |
| no trigger on inserts | 14.0% | 28.1% |
| no row in `commits` | 13.6% | 24.0% |
| none of the last four | 12.5% | 20.5% |

The first and third changes together gave 17.8% (14.1 to 20.4) on the quiet machine, and 15.6% (14.4 to 17.0) with yielding too.

**None was kept.** Each is within the noise, and most give up something: an index on an expression, a rolled-back `use_scope`, or idle cores. A second
quiet run took whole parts out, to see what any such work could gain at most:

| what is left | cost |
| --- | --- |
| everything | 18.2% (16.7 to 19.4) |
| no marks, floor or trigger | 17.2% (16.0 to 18.0) |
| no row in `commits` | 13.3% (12.6 to 14.4) |
| only `txn()`, the clock and the wait | 12.7% (11.2 to 14.6) |

So all that could be trimmed is worth one point, and an extension that recorded no stamps at all would still miss the aim. A transfer takes 2.3 ms here, so a wait of
0.14 ms costs 6% even if sleeping is free, and sleeping isn't. The wait can hide only behind the flush, and that is early release.

**A puzzle on the way.** On the busy machine a wait of 0.12 ms added 0.27 ms to a transfer. We blamed group commit, but fixed spins of 50 to 600 µs each added 2.1 to 2.7 times
their length, with no steps. So there CPU time counts more than double, probably because a backend holds up the client's thread that woke it. And a sleep costs about 45 µs of CPU time in this guest.
