# A subscriber that took over gave snapshots with fewer rows

Found by two testers of PostgreSQL, models, by reading. The publisher showed [10, 20]. A subscriber to `spanclock.commits` that was behind gave [10]
once its subscription was dropped, and so did its dump. One that had never been fed gave []. One without `spanclock.gaps` gave [20] after the publisher's discard.

**Cause.** `read_at` was refused only while the subscription lasted. Afterwards the database took its whole past for final.

**Fix.** Taking over counts as a promotion. A stamp's arrival, or a command on the subscription, marks the database. Its first use of the clock after the subscription
adds a gap, and a dump carries one. `reopen_last_promotion` is the operator's word that nothing was lacking.

**Rejected.** A gap from the highest stamp that arrived is too short: stamps arrive in the order of their commits, and a prepared transaction's may be days old. The publisher's closed time is
overwritten in place, which logical replication doesn't carry. Nor can a subscriber tell which rows and gaps were left out of the publication. So the gap is the whole past.

**Cost.** A clean move needs one more call before old snapshots work. A commit reads `spanclock.origin` once more, and on a subscriber looks up its subscription.

**Left.** A subscription that was dropped under version 2 leaves no trace.

**Tests.** The case `subscriber_takes_over_with_fewer_rows`, and `tests/postgres/subscription_test.py`.
