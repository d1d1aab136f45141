# A subscriber's failover kept its past from being reopened

Found by a tester of the fixes to PostgreSQL, a model. A subscriber that never stamped failed over, read the clock, and later took over. `reopen_last_promotion` failed. No release had this.

**Cause.** [Reading the clock was no use there any more](bug-reading-the-clock-stops-seeded-subscriber.md), so the failover had no gap of its own, and the takeover's covered both.

**Fix.** That rule holds only in a database that has ledgers, which are what needs it.

**Cost.** There the gap must still be deleted by hand after a failover, as the manual says of a gap that covers two promotions. Each `now()` there reads the list of triggers.

**Test.** The case `subscribers_failover_blocks_reopening`.
