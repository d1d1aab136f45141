# A subscriber's failover kept its past from being reopened

Found by a tester of the fixes to PostgreSQL, a model. A subscriber that never stamped failed over, read the clock, and later took over. `reopen_last_promotion` failed. No release had this.

**Cause.** [Reading the clock was no use there any more](reading-the-clock-stops-seeded-subscriber.md), so the failover had no gap of its own, and the takeover's covered both.

**Fix.** `now()` there still writes a promotion's gap, though it doesn't end the restore.

**Cost.** Such a subscriber has closed no time, so that gap covers its whole past. It is reopened like any other, after the failover.

**Failed attempt.** The rule was first kept to databases that have ledgers. [That stopped a restore whose triggers come last](clock-before-post-data-ends-restore.md).

**Test.** The case `subscribers_failover_blocks_reopening`.
