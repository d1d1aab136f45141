# A removal left the majority to a failing disk

Found by a reviewer of membership, a model. Of three servers one could not save, and another was removed. Frames
stopped, and so did all later changes.

**Cause.** Whoever answered counted.

**Fix.** The rule of [change without running majority](change-without-running-majority.md).

**Cost.** None besides.

**Tests.** The case `change_needs_failing_disk`, and `Change.WaitsWhileItsMajorityNeedsAFailingDisk`.
