# A stray that ran 0.3.0 took the commands

Found by a tester of the last fixes to the commands and the chart, a model. A server had died before the upgrade, and was later switched on and recovered. A change exited 0 on it alone,
though the cluster answered too, and the note of the members was overwritten.

**Cause.** Strays were known only by their history, which 0.3.0 doesn't tell. So its higher epoch won.

**Fix.** A server that tells no history counts as lacking the noted change, unless it is among the latest members. Under a steerer of 0.3.0 the note's addresses are kept up.

**What failed.** At first any such server lost if the address at which it answered was not in the note, which lacked the `wan_address`es. So in an upgrade, commands from
afar went by an upgraded server that was cut off, as another tester found. Now both addresses are noted. And it loses only to a latest member that has a steerer, and only if no latest member
is in its epoch, which covers servers that have moved or joined since. Seeds 3 and 6 of `tests/record/runbook.py` then showed that a cluster under a steerer of 0.3.0 counted as
strays once all its servers had moved. Now an upgraded member in the steerer's epoch can show the change for it.

**Cost.** The note is dropped once all members are seen to run 0.3.0 again. If they also all move before any command has seen that, it must be deleted by hand, as `status` says.
With no note, the epoch still decides.

**Tests.** The cases `stray_of_last_release_takes_commands`, `move_during_upgrade_makes_strays`, `move_after_rollback_makes_strays`, `upgraded_stray_beats_cluster_of_last_release` and `wan_commands_go_by_cut_off_server`.
