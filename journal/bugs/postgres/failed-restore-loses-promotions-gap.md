# A restore that brought no stamps lost a promotion's gap

**Found by** the author of [an earlier fix](old-template-voids-restored-past.md), a model, by reading. A standby that had
missed all use of its database was promoted. After an empty `INSERT` into `spanclock.commits`, or one that rolled back, a
time that had shown [10] gave [], and was not refused. No release had this.

**Cause.** The gap was waived, for good, as soon as such a statement began.

**Fix.** The waiver is noted, and the first use takes it back if no stamp has been committed. Deciding at the restore's
commit would leave the same hole after a crash.

**Cost.** A dump with no stamps, restored into a database from a promoted template, refuses its past, which has no rows.

**Test.** The case `failed_restore_loses_promotions_gap`.
