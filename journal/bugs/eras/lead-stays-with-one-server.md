# A restored lead was lost with the one server that had the backup

Found by the tester of the servers' core, a model. One server got a backup that recorded a lead of 1,111 s. Others caught up from it, and it was then removed, or lost power.
The era began at the wall clock, and stamps went back 18 minutes.

**Cause.** The lead was only in each server's own estimate, and a missing one counted as zero.

**Rule.** Each frame carries its lead, and an older frame takes its holder's into [the floor](../../the-floor-of-an-era.md). With no lead at all, servers wait as below feature level 3.

**Cost.** 9 bytes in each frame, and a save when the lead grows.

**Tests.** `replaced_restored_server_loses_lead`, `silent_restored_server_loses_lead`; `Floors` in tests/quorum/floor_test.cc.
