# A freeze and a lag widen a host at once

Found by the swarm, at seed 710002329. [The challenges](../windows/jumped-host-hides-in-a-stepped-servers-span.md) caused it.

All twelve servers of a site were frozen for 26 ms. A sound host then went from 0.76 to 13.7 ms at once, and reported a window. No read was out of order.

**Cause.** One server had covered another step under 5 s before, and kept its record of which hosts had kept step with its counter. After the freeze every host was ahead. But the first to ask seemed to be alone in that, since the others' records were old, and so it was challenged.

**Rule: a further step keeps the server's first upper edges, and drops what it has heard of hosts** (`HostsAhead::for_next_step`).

**Cost.** A challenge that is under way pauses at the next step, until the hosts have asked again.

Test: `tests/sim/faults/steps/freeze-and-lag-widen-a-host-at-once.toml`.
