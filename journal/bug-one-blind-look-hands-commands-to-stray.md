# One look during a pause made commands forget the cluster

Found by a tester of these fixes, a model. A recovered stray was among the seeds. One `status` while the cluster was silent replaced the addresses in `admin.toml.seen`, and
later changes exited 0 on the stray alone.

**Cause.** Any view with a steerer and no rival displaced the addresses.

**Fix.** One of former members alone, at none of the noted addresses, doesn't, unless the command is `recover` or `member add`.

**Cost.** If all servers move at once, the file keeps their old addresses until one is added, and commands take 250 ms longer.

**What is left.** A change that is given during the pause reaches the stray, since that looks like a cluster that is gone. And a stray at a noted address still displaces the others.

**Test.** The case `one_blind_look_hands_commands_to_stray`.
