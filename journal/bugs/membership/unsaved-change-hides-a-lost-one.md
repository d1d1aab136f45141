# An unsaved change hid the loss of an acknowledged one

Found by the tester of suspected bugs in the core, a model. A steerer was cut off with a change on its own disk alone. The others acknowledged another,
and later came back on older disks. The cluster went on without it, though every host had heard of it.

**Cause.** Both changes had the same number on the same branch. Hosts, commands and servers all took them for one.

**Rule.** No two changes of a branch have one number. Each skips as many as epochs have passed since the last change or resumption.

The tester proposed that hosts keep the roster's version. That needs new hosts, and mends only their comparison: a disk with the lost change still
gave way in silence. A version also leaps by the date at each resumption, so a stray's first change would have outranked all of the cluster's.

**Cost.** 16 bytes in each heartbeat. Changes that a steerer of 0.5.0 makes are numbered as before.

**Tests.** `unsaved_change_hides_a_lost_one`; `UnsavedChange` in tests/quorum/identity_test.cc.
