# Reopening a standby made with `cp` reopened a backup's gap

Found by a tester of the fixes for version 4, a model. A snapshot of [10, 20] gave [10].

**Cause.** Only a base backup's label told when a standby was made. A missing label passed for a use since then.

**Fix.** A promotion can be reopened only if the last use of the clock is also younger than the server's files. The first use after each checkpoint notes its time.
Each age is measured on one clock: the use's in cluster time, and the files' on the standby's wall clock.

**Rejected.** Refusing wherever there is no label. `cp` brings along an old one, which the second case shows. It would also refuse after each return to a first primary, which has none.

**Cost.** Reopening fails if the files were copied after the last use, or under a thousandth of their age before it. A superuser then deletes the gap.

**Left.** A forward step of the standby's wall clock makes its files look older. If it is longer than the time from the backup's last use to the copy, a standby with no label of its own again rests on the operator's word. That was not played.

**Tests.** The cases `reopening_on_cold_standby_takes_a_copys_gap` and `cold_standby_goes_by_an_old_label`.
