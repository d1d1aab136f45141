# Strays that made more changes captured a host

Found by the model that was mending [the like bug with takeovers](takeovers-make-strays-outnumber-the-cluster.md). Three removed servers ran on old disks, and thirty `settings set` reached them. A host that had heard of their removal then took
the cluster for the strays, and stopped syncing with it. By reading, 0.5.0 does the same.

**Cause.** Servers name a change by its number and its branch. Hosts know only the number.

**Rule: a server counts for a host only the changes that it may share with it** (`Forks`). Each request already has the host's highest saved number, and the latest epoch in which it got the time.
If the server's change of that number is from a later resumption, it is another change, and the server reports its count from before that. The host's own rule does the rest. A later `recover` overrules this, as it does between servers.

The host says whether its number and its epoch belong together. They don't if it heard of the change from servers that had no time, which would then call themselves strays.

| other option | why not |
| --- | --- |
| replies name the branch, and hosts compare | Exact, but a reply has no room, and the page would have to keep it. Not built. |

**Cost.** One byte of a request's padding.

**What is left.** Hosts still go by bare numbers if they or the strays run 0.5.0, if the reply comes from the kernel, if they hear the strays before they have had the cluster's time,
if all the cluster's servers rebooted after the strays did, or if the strays have made changes after more than three reboots.

**Tests.** `changes_make_strays_outnumber_the_cluster`; `Remote.NorIsOneThatHasMadeMoreChangesOfItsOwnUnlessItWasRecovered` and `Remote.AChangeThatServersMakeBeforeTheyHaveTimeAgainMakesThemNoStrays`.
