# A past from versions 1 to 3 was trusted

Found by testers, who were models, and kept open in 0.6.0. A dump of version 2 lacked a prepared commit, a takeover under version 2 left no gap, or a role deleted a gap. Snapshots of [10] gave [], and [10, 20] gave [10].

**Cause.** Version 4 looked for signs of such losses, and each could happen without a sign. One sign also closed a sound database's past.

**Fix.** [One gap covers any past that may come from those versions](../../gaps-for-restarts-and-old-pasts.md), and `reopen_old_past` deletes it. The search for signs is gone.

**Cost.** One call for each such database, and for each restore of a dump below version 5. Below version 4, no snapshots until the update.

**Tests.** The cases `dump_of_version_two_lacks_a_prepared_commit`, `set_sequence_hides_an_earlier_takeover`, `former_writer_has_reopened_a_gap`, `dump_of_version_two_hides_a_deleted_gap` and
`update_takes_a_restore_for_a_takeover`, and `tests/postgres/update_test.py`.
