# An agent that woke after a lapse widened the span

Found by the swarm, at seeds 63000127 and 65000068. No release has it, and no read was out of order.

An agent is paused for 11 s, so its readers fall back on the base span by themselves. It wakes, and publishes that same base span. Reads leapt by 31 and 50 µs.

**Cause.** The two make different slots of one estimate. A reader uses the estimate alone. The agent keeps [a chain of base slots](../../leases-on-hosts.md#ending-a-lease-with-no-jump), whose last may hold an older edge that is better only for its first 140 ms.
In the published chain, a handover then puts the new edge in. Nothing hands over in the chain of base slots.

**Rule: what takes a leased slot's place is no wider than what readers would have fallen back on.** The agent takes the narrower of the two.

Our first form compared them as of the new estimate, which after a lapse is seconds old. The [narrower judge](../../judging-leases.md#what-a-lapse-may-cost) found that at once, at seed 66200021, by 24 µs. The old one passed it.

| option | why not |
| --- | --- |
| Make the handovers that are due at the lapse | The smallest gains get no handover, so one seed would still leap by 6 µs. |
| Choose as each base slot is made, by which is narrower in the end | It passed both seeds. But a lapse within 140 ms of that would then cost the edge that the chain is there to keep. |

Test: `Slot.AnAgentThatIsLateForALapseWidensNoRead`.
