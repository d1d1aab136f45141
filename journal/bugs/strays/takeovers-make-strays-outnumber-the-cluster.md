# Takeovers let strays outnumber the cluster

A tester of the core's fixes, a model, found it, and [one of those fixes](../membership/unsaved-change-hides-a-lost-one.md) caused it. Three removed servers ran on old disks, had 20 takeovers, and made one change.
A host that heard them took the cluster, with its twelve changes, for the strays, and stopped syncing.

**Cause.** A change's number skipped one for each epoch since the last change, in case that epoch's steerer had lost one. But between branches, hosts compare bare numbers.

**Rule: only a number that a steerer has reserved is skipped.** It reserves one on a majority of disks before it makes a change. Most changes already had a trial save, which now carries the number.

| other option | why not |
| --- | --- |
| weigh a change as a thousand takeovers | One change on upgraded strays would outweigh all that a cluster made under 0.5.0. |
| tell hosts each change's branch | That would be exact, but a reply has no room, and the page would have to keep it. Not built. |
| let a host stay with servers that have a steerer | So would a host of the strays, when it first hears the cluster. |

**Cost.** A command that changes nothing, or that is refused for the state of the cluster, waits for one more fsync. A server of 0.5.0 doesn't keep the reservation, so while one is a member, changes may be numbered as in that release.

Strays that really make more changes are [another bug](changes-make-strays-outnumber-the-cluster.md).

**Tests.** `takeovers_make_strays_outnumber_the_cluster`; `NumberOfAChange` and `UnsavedChange` in tests/quorum/identity_test.cc.
