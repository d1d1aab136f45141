# A recovery after pg_upgrade had no gap

**Found by** a tester of the PostgreSQL extension, a model. A server on timeline 2 was upgraded, backed up, used, and
recovered from the backup. A time gave [10, 20], and then [10].

**Cause.** `pg_upgrade` begins again at timeline 1, so the recovery was on timeline 2, which the marks still held.

**Fix.** The database also remembers the server's system identifier, which `pg_upgrade` changes. Any other pair of the two
adds a gap. That also covers a promotion just before the upgrade, of which nothing else is left.

**Cost.** After `pg_upgrade`, the times from the last snapshot to the first use are refused. Each commit reads one more page
of shared memory.

**Tests.** The case `recovery_after_upgrade_has_no_gap`.
