# A damaged `admin.toml.latest` stopped all notes

A tester of the commands, a model, saw it in the code. Commands lost the addresses in `admin.toml.seen`, and noted no further era, so after the operator
had deleted the damaged file the guard of `--trust-wall-clocks` could rest on an old one. The guard of `found` stayed on: it exited 2. No release had that file.

**Cause.** Both files were read as one, and an error in either left both untouched.

**Fix.** A damaged `.latest` counts as deleted. The command warns, and the next look at a cluster with a steerer writes it anew.
Likewise a damaged `.seen` no longer hides `.latest`, which had let strays pass for the cluster.
At first it still stopped that file from being written, and another model showed that a recovered cluster then counted as strays. It is now written too.

**Cost.** None. Until then strays are not known by it, as before.

**Tests.** `Seen.IsKeptBesideADamagedLatestWhichIsWrittenAnew` and `Seen.ThatIsDamagedLeavesStraysKnownByLatest`, and the case `damaged_seen_keeps_stale_latest`.
