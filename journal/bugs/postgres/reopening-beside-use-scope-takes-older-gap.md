# Reopening a gap beside `use_scope` took an older one

Found by a tester of PostgreSQL, a model. After a failover to another site, `use_scope` and `reopen_last_promotion` ran in one transaction. A time that had shown
[10, 20], and was then refused, gave [10]. No release had this.

**Cause.** No gap is written while the scope may yet roll back, so the last promotion on record was the one before.

**Fix.** The procedure fails with 25000 unless the present timeline has its gap.

**Test.** The case `reopening_beside_use_scope_takes_older_gap`.
