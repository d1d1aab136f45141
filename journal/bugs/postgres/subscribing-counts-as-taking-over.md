# Subscribing counted as taking over

Found by a tester of the fixes to PostgreSQL, a model. A session that used the clock while `CREATE SUBSCRIPTION` committed wrote a takeover's gap, and cleared the note of the subscription.
A copy of that database then gave [] for [10]. No release had this.

**Cause.** [The note](copy-of-unfed-subscriber-gives-empty-past.md) is written in place, so it showed before the subscription did.

**Fix.** The subscribing transaction holds a lock from the note to its end. Whoever finds a note and no subscription waits for that lock, and looks again. Skipping the gap instead of
waiting would lose one that an earlier subscription is owed. For the same reason `read_at` asks once more, after the wait, whether the database subscribes.

**Cost.** Uses of the clock wait for that one commit, and `read_at` makes two more look-ups in the catalogs. Not measured.

**Test.** The case `subscribing_counts_as_taking_over`.
