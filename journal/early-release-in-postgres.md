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
