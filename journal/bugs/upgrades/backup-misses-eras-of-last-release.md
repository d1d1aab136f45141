# A backup that missed eras of 0.3.0 sends stamps back

Found by a tester of the fixes to the time core, a model. After the upgrade, a backup that had missed two eras which
0.3.0 waited for sent reads back 54 s.

**Cause.** Each such era added 80 s of lead, and [the fix](../eras/backup-misses-waited-eras.md) stops only new eras from
adding any. The restored disks hold nothing that says how many were missed, so no start is above every number of them.

The model that listed 0.5.0's known bugs found the same for two eras of 0.4.0 (K8).

**Fix, in 0.7.0.** No era begins on disks from below feature level 3 [unless an operator vouches that they have missed none](../../only-beside-0.6.0.md#disks-from-below-level-3).

**Cost.** A cluster that stays at level 1 or 2 needs an operator after each power cut.

**Tests.** `backup_misses_eras_of_0_4_0`, `disks_of_0_4_0_begin_an_era_on_a_word`, `Decide.FollowsTheTable` and `tests/upgrade/stored.py`.
