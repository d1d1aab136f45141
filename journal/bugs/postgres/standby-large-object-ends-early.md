# A standby's read of a large object skipped the wait

**Found by** a tester of the PostgreSQL extension, a model. A transaction saw an early commit through `lo_read`, and ended at
once. A later commit elsewhere was stamped 349 ms lower.

**Cause.** A standby learnt of released stamps only when a query began, and these calls make none.

**Fix.** It also does so at each function call, and before a commit.

**Cost.** A standby reads the marks more often.

**Tests.** The case `standby_large_object_ends_early`.
