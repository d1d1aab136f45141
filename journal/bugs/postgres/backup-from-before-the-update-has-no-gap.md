# A base backup from before the update had no gap

Found by the tester of clients and connectors, a model. A base backup of version 3 was started with no promotion, and updated. It gave [10] where the original had shown [10, 20].

**Cause.** Only version 4 remembers its files, and the update adopted whichever it found.

**Fix.** A database is also a copy if it has not been used since its server's [base backup began](reopening-takes-a-copys-gap.md). Before version 4, the place in the WAL at which its marks last changed stands for that use.
That alone missed a busy server, whose marks change during the backup. So on a server that began as a base backup and was never promoted, the update takes every used database for a copy.

**Rejected.** Comparing with the backup's end, from `backup_manifest`, failed as soon as any later WAL had arrived.

**Cost.** On such a server the update adds a gap even if the database has long been in use there: from its last snapshot or commit to its next use. `reopen_last_promotion` reopens that. Each session reads `backup_label.old` once.

**Left.** A busy server's backup that is used before it is updated gets no gap. Nor does a copy of a stopped server's files from before the update, which has no label, or any of version 1.

**Tests.** The case `backup_from_before_the_update_has_no_gap`, and two tests of base backups in `update_test.py`.
