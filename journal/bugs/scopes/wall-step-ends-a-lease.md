# A step of the wall clock ended a lease

Found by the swarm, at seeds 63000318, 65000115 and 65001678. No release has it, and no read was out of order.

A host reads a leased span, and its wall clock steps forward by 27 ms. A read may then widen by half the step. It widened by that, and by the 0.08 ms to the base span as well.
In a long cut the base span may be 200 ms wide, or too wide to read. The agent's next slot, a moment later, ended that.

**Cause.** A leased slot ends by [a lowered limit on width](../../leases-on-hosts.md#the-page), of about 3.5 ms, and the library took any refusal by that limit for the lapse. Covering a step passes the limit too, and so does a gap between the host's two clocks.

**Rule: only the expiry ends a lease.** A read that the lowered limit refuses is made again under the era's limit. It stands if its upper edge, with the step, is one that the agent would still publish. The library and the simulator now share that choice (`past_lowered_limit`).
Libraries of 0.6.0 know no expiry, so they still refuse until the agent has published.

**Our wrong guess** was that readers lose their held edges at a step. The seeds' 141 ms and 12 ms looked like another bug, but were nearly all step.

Test: `LeasedPage.AStepOfTheWallClockEndsNoLeaseThatOutlastsIt`.
