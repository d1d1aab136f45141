# A restore that has ended takes no publisher's rows

Found by a tester of clients and connectors, a model. A dump was restored, its restore was ended with `spanclock.now()` as the manual then said, and a subscription to its rows and stamps
failed on every row. A stamp of the subscriber's own does the same. It gives no wrong rows, and 0.3.0 has it too.

**Cause.** A ledger in use refuses rows with old numbers, since they would change its snapshots.

**Left open in 0.5.0.** Letting a worker through while the database subscribes to the stamps would change any snapshot that it gave before. Letting it through only until the first snapshot needs a second end of the
restore: a new mark, a wait for the workers, and another reading of every ledger, since rows whose stamps come with a later subscription would change that snapshot.
That was weighed and not built, as it would risk a wrong answer to cure a refusal. The manual now says to leave that step out on a subscriber.

**Test.** The case `ended_restore_stops_subscription`.

**Fix, in version 4.** The database notes its first `read_at`. Until then a subscriber to the stamps takes the publisher's rows, whatever else was
done there. Its takeover reads every ledger for the stamps. A role that calls `read_at` before the subscription still stops it, as it must: the rows
would change that snapshot. So does an update of a database that was in use.

At first only a new seed helped then. Now the note is of the highest time that was read, and the rows come in once a superuser's `discard_snapshots` covers it. That costs a `read_at` of a new time
one more small record in the WAL, and the subscriber its past. `test_unless_a_superuser_has_discarded_it_since` shows it.
