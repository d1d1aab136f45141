# A stray that ran 0.3.0 took the commands

Found by a tester of the last fixes to the commands and the chart, a model. A server had died before the upgrade, and was later switched on and recovered. A change exited 0 on it alone,
though the cluster answered too, and the note of the members was overwritten.

**Cause.** Strays were known only by their history, which 0.3.0 doesn't tell. So its higher epoch won.

**Fix.** A server that tells no history counts as lacking the noted change, unless it is among the latest members. Under a steerer of 0.3.0 the note's addresses are kept up.

**Cost.** After a rollback to 0.3.0, a move of all servers between two commands needs `admin.toml.latest` deleted, as `status` says. With no such file, the epoch still decides.

**Test.** The case `stray_of_last_release_takes_commands`.
