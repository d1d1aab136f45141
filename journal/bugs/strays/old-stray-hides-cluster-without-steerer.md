# A stray of 0.3.0 hides a cluster that has no steerer

Found by a tester of [the fix for such strays](../upgrades/stray-of-last-release-takes-commands.md), a model. The cluster had lost its majority, and a recovered stray of 0.3.0 ran at a seed.
`status` showed only the stray, and said that only strays answer. `recover` exited 3. Nothing is changed, and stopping the stray cures it.

**Cause.** A server that tells no history loses only to a latest member that has a steerer.

**What failed.** Letting it lose to any latest member breaks the case `upgraded_stray_beats_cluster_of_last_release`. In both cases a command hears one latest member with no steerer,
and unknown servers of 0.3.0 that steer in a later epoch. There those are the cluster, and here they are not. Of the two mistakes, this one ends in a refusal, and the other in advice to recover a removed server.

**Closed in 0.5.0,** whose commands count a server that tells no history as silent: see [one release beside this one](../../one-release-beside-this-one.md).

**Test.** The case `old_stray_hides_cluster_without_steerer`, now with a stray of 0.4.0.
