# `found` is taken again from a read-only folder

Left by an earlier fix, whose author, a model, pointed it out. Reads went back 1,108 s, after eight warnings.

**Cause.** [The guard](bug-read-only-folder-disables-guard.md) rests on a file that cannot be written there.

**Open.** Refusing would stop the chart's own `found`. Nothing else was tried.

**Test.** `tests/cases/packaging/read_only_folder_founds_again.py`, which is expected to fail.
