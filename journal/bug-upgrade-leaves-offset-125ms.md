# An upgrade from 0.2.0 can leave the scope offset at 125 ms

Found by a tester of the operator's tools, a model. A region that was made after the upgrade started 125 ms wide.

**Cause.** A region had been ended under 0.2.0 less than 17 minutes before.

**Open.** No time.

**Test.** `tests/cases/operator/upgrade_leaves_offset_125ms.py`, which is expected to fail.
