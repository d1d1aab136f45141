# Archiving the log lost entries

A tester who worked from public reports and outside specifications, a model, found it. After today's log was moved to another file system, as the manual advises, 24 s were in no log.

**Cause.** The writer went on writing to the deleted file.

**Fix.** Before each entry it checks that the file still has a name. If not, it begins a new one with its last 30 entries, since
the copy may have ended some time before the deletion. Reopening alone would have lost those.

**Cost.** One `fstat` a second, and up to 30 entries twice in the archive.

**Tests.** `tests/cases/utc/utc_log_moved_while_open.py`, and `UtcLog.NoEntryIsLostWhenTheFileIsCopiedAndDeleted`.
