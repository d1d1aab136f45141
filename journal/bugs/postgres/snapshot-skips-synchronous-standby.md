# read_at didn't wait for the synchronous standby

Found by the tester of backup and replication, a model. A promoted standby gave [10] for [10, 20]: on PostgreSQL 15.11, and when it had just taken a
dead one's place.

**Cause.** The wait read a private structure whose layout changed within version 15, and went by the highest position that any standby had ever
confirmed.

**Fix.** It asks PostgreSQL's exported function for the standbys that are synchronous now, and reads no private structure.

**Cost.** While too few of them are connected, every `read_at` waits, even for a time that was read before.

**Tests.** The cases `older_postgres_skips_synchronous_standby`, `new_synchronous_standby_lacks_snapshot`.
