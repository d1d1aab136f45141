# One look during a pause made commands forget the cluster

Found by a tester of these fixes, a model. A recovered stray was among the seeds. One `status` while the cluster was silent replaced the addresses in `admin.toml.seen`, and
later changes exited 0 on the stray alone.

**Cause.** Any view with a steerer and no rival displaced the addresses.

**Fix.** One of former members alone, at none of the noted addresses, doesn't, unless the command is `recover` or `member add`.

That rule [missed a move of all servers](../membership/seen-file-never-follows-a-move-of-all.md), and has given way to [one by history](change-reaches-only-a-stray.md).

**Test.** The case `one_blind_look_hands_commands_to_stray`.
