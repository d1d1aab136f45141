# Reading time with a delay

**Problem.** In one site the headline was 147 µs against a target of 125, and 70 µs of it was a host's own drift
between polls. More polls would buy that back with packets.

A span of T says most about the instant of its sync, which is the one instant at which nobody needs it yet. So
applications read T as it was 140 ms ago, moved forward by 140 ms. The sync's best instant then comes 140 ms after
it, and drift costs 35 µs at both ends of a 200 ms poll and 14 µs in between. [The argument](../docs/safety.md#what-applications-read)
needs nothing new, since rate limits bind in both directions.

| one site of 200 hosts on real processes, one run each on a busy machine | median | headline | commit wait, median |
| --- | --- | --- | --- |
| before | 69 µs | 147 µs | 185 µs |
| delayed | 55 µs | 118 µs | 143 µs |

The read still costs 0.93 of a `clock_gettime`. Remote reads pay 35 µs, and so, at most, does a host that polls much faster.

**The hard part is that a width must never leap.** A fresh sync gives a span that is 35 µs wide of its best, so a
reader needs the last slot as well. Four designs, and what broke each:

| design | failure |
| --- | --- |
| The new span alone | leaps by up to 21 µs at each sync, by its shape, so it was not built |
| Also what the last slot gave at the sync's instant, widening from there | 1 of 4,000 seeds leapt by 2.4 µs. A slot is published later than its instant, and meanwhile the last one had gone on narrowing. On a loaded machine that delay has no bound |
| Keep an edge while it is still narrowing, unless the new one is better from the start | No leap at any later instant. But when the agent slid its span for fear of a slip, readers took the edge that gained at once and put off the one that gave way. By then there was nothing left to pay with, and a unit test found a span 0.4 ms wrong |
| The same, but slide at once whenever the gain pays for it for good, and otherwise take nothing | chosen. 5,000 seeds passed |

Always sliding, in place of intersecting, would be simpler still. It was rejected because `earliest` would then go back at
ordinary syncs, and a read just after a commit wait could lie below the stamp.

**Two more things turned up.** After a doubt the old slot is dropped. But an agent that was contradicted by a lone
server goes back to its old span, and the width then leapt by 60 µs. The old slot is now set aside, and used again if the
agent's estimate still has one of its very edges. And a read that is 35 µs narrower than the agent's span would have
outlasted it by 0.1 s, in which servers took the host to be unreadable; so reads are refused that much sooner.
A library of release 0.1 doesn't do that.

**What it costs in safety.** Readers keep edges that are up to 70 µs inside a fresh sync's. So a slip of a host's counter that
the agent doesn't notice at all can leave that much more error, until drift covers it.

**Lines.** The fast path draws a chord for each edge. The intersection of two spans bends inward, where a chord would be too
narrow, so each line follows one span. Near a bend it is redrawn every 0.4 ms.

**The simulator** checks the agents' own spans in T as before, since a read is mostly looser. Reads have a second corridor,
which servers' spans enter 140 ms late.
