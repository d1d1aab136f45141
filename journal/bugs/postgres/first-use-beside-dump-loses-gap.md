# A first use of the clock beside a dump lost the promotion's gap

Found by a tester of clients and connectors, a model. A promoted standby made its first commit while `pg_dump` copied `spanclock.gaps`. The old primary had shown [1, 2], and the restored
dump gave [1]. It is what was left of [an earlier bug](dump-after-promotion-loses-gap.md).

**Cause.** The dump read the table before the gap was written, and asked whether one was still owed afterwards.

**Fix.** It asks first, and reads the table last. The gap's row is frozen before the debt is cleared, so one of the two has it. The same holds for a former subscriber's gap. It costs nothing.

**Test.** The case `first_use_beside_dump_loses_gap`. The tester's aimed at a window of milliseconds; this one holds the dump there with a lock.
