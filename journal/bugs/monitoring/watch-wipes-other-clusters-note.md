# `status --watch` overwrote another cluster's note

A tester of the last fixes to the commands, a model, noted the lead. Once `admin.toml` had been replaced by another cluster's, a running watch wrote its own cluster
over `admin.toml.seen` at every look. That wiped the era which guards `found`.

**Cause.** It read the notes afresh, but went on with the cluster that it began with.

**Fix.** It exits 2 once the keys are another cluster's.

**Cost.** None.

**Test.** The case `watch_wipes_other_clusters_note`.
