# An idle database filled the archive of the WAL

Found by a tester of ledgers, a model. With `archive_timeout = 2`, an idle server archived ten segments of 16 MB in 20 s.

**Cause.** Each visit wrote an ordinary record, which counts as activity.

**Fix.** A visit's record is marked as unimportant. `GenericXLogFinish` takes no flags, so the visitor logs the page whole, without its free space.

**Rejected.** Setting the flag before that call works in a release build of PostgreSQL, but breaks its assertion. A file in place of the WAL would write nothing, but an idle standby would then lose its whole idle time at a promotion.

**Cost.** 128 bytes a second for each database, measured over 20 s, where there were about 60. An idle server's marks reach the archive only with its next segment.

**A hole in the fix,** seen by another model in reading: with nothing important there is no checkpoint either, so the WAL would have grown for good. A visit now writes an ordinary record once two segments have passed without one. That takes days, and has no test.

**Test.** The case `idle_database_fills_the_wal_archive`.
