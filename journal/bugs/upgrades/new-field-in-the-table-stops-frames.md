# A change of members amid the upgrade from 0.7.0 stopped the frames

Found by a tester of the fixes, a model, before the release. Three of seven servers were upgraded, and their site had had a lease. After a `member add`, no server of 0.7.0 could follow, and frames stopped for all.

**Cause.** [Whole floors](../../whole-floors.md) put two new fields into the table of scopes, as `later` ones. That is enough for a message. But a server takes a configuration only if it encodes back to the same bytes, which it doesn't once a field is skipped.

**Fix.** The table gains no field. Its copy of a floor leaves out the last lease, which the voters keep. And `recover` leaves an old list as it is if members are still a quorum of it, so no second copy is needed.

**Cost.** If all of a scope's voters lose their disks, the table's floor refutes a little less of a false `--not-before`. A scope whose list stays whole needs a quorum of that list to end its change.

**Tests.** The case `change_of_members_amid_the_upgrade_stops_frames`, and `TheTableTakesNoPartOfAFloorThatTheLastReleaseLacks`. The unit test of the second list went with the field. The model had found its planted fault about a strike only after a second strike that left no quorum, so that fault is now named for what it is: a strike that keeps the floors.
