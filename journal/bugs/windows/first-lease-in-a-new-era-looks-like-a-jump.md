# A first lease in a new era looked like a jump of the host

Found by the swarm, at seed 63001217 on 29ba6a8c. Later changes to the servers shifted that run, but left the bug. No release has it, and no read was out of order.

A site's wall clocks step by 11 s, so no host can read, and its servers reboot. An operator begins an era. One sound host reported a window, and its span grew by 9 µs in the probation that follows a jump.

**Cause.** A host sets its span aside at a step. If an era begins while that span could still be read, the host may have been frozen, unless a server has shown since the step that the old era lasted.
The host had seen that, and noted it for the cluster's scope alone, whose era the others then shared. But its first answer of the new era was leased, and from its first lease on it judges each scope by itself. For the site and region it found no note.

**Rule: what a host learns of an era holds for every scope that shares the era then.**

Test: `Leases.AFirstLeaseInANewEraIsNoJumpOfAHostThatAStepHadBlinded`.
