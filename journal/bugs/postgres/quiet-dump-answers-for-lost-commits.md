# A restored dump answered for times after it

Found by the tester of backup and replication, a model. A time gave [10, 20] on the original, and [10] from the dump. After a jump of the clocks, the
copy also stamped below a snapshot from before the dump.

**Cause.** Only a dump that overlapped a commit carried a gap, and none carried the closed time.

**Fix.** Every dump carries a gap, which begins no earlier than the closed time unless a commit is lacking. The first use waits until that start is
past. See [the decision](../../copies-of-a-database.md).

**Cost.** A dump waits for one sync. After a planned move, the times between the dump and the first use are refused.

**Tests.** The cases `quiet_dump_answers_for_lost_commits`, `restored_dump_stamps_below_snapshot`.
