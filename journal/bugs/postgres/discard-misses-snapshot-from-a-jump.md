# A discard missed a snapshot from a jump

Found by the tester of ledgers, a model. One time gave [10, 20], and later [20].

**Cause.** The gap ended at the clock's present, below the closed time.

**Fix.** Every gap ends above the closed time.

**Cost.** None known.

**Test.** The case `discard_misses_snapshot_from_a_jump`.
