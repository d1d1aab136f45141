# A standby that was made during a rename's commit dumped other rows

Found by the tester of backup and replication, a model. Its dump gave [99] for [10].

**Cause.** The rename's lock was only written to the WAL, so no checkpoint listed it, and the commit could wait after writing it.

**Fix.** The rename really locks `spanclock.manifest`, which only dumps and restores use. Writing the record later would only have shortened the
window.

**Cost.** Before the update the lock is on the gaps, so a rename waits for open snapshots, and holds up new ones.

**Test.** The case `standby_made_during_renames_commit_swaps_rows`.
