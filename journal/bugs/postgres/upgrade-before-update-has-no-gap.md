# A pg_upgrade before the update still left no gap

**Found by** a tester of these fixes, a model. It is [the same recovery](recovery-after-upgrade-has-no-gap.md), with the
extension updated after `pg_upgrade`.

**Cause.** The update recorded the present server's identifier beside the old server's timeline.

**Fix.** It records none if that timeline is above the present one, so the first use adds a gap.

**Tests.** The case `upgrade_before_update_has_no_gap`.
