# A Python wait never timed out while `time.monotonic` was frozen

Found by the tester who replayed other projects' bug reports, a model. Libraries for testing with dates do that.

**Cause.** Timeouts were cut into slices by that function.

**Fix.** They go by the system's clock, read in C.

**Cost.** None.

**Test.** `tests/cases/library/python_timeout_never_ends_in_frozen_time.py`.
