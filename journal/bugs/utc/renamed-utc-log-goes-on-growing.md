# A renamed log went on growing

A tester of this release's fixes, a model, found it. After a move within one file system the server wrote into the moved log for up to 30 s, so an archive copied from it lacked 24 s.

**Cause.** [The first fix](utc-log-moved-while-open.md) asked only whether the file still had a name, which a renamed one has.

**Fix.** Before each entry the writer checks that its own path still leads to the file.

**Cost.** One `stat` a second.

**Tests.** `tests/cases/utc/renamed_utc_log_goes_on_growing.py`, and `UtcLog.AFileThatIsRenamedGrowsNoMore`.
