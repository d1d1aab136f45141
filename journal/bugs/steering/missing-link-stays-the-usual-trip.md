# A missing link stayed a route's usual trip

Found by the swarm's seed 666, once other fixes had shifted its packets, and traced by a model. The same code is in 0.7.0. No span was wrong.

**How it showed.** Both of site b's links slowed down. The two sound sites widened with it, from 0.1 to 1.6 ms in 15 s, until another server took over.

**Cause.** The steerer had taken over while a and b were cut apart and a's server had rebooted, so the two had no link. The reserves covered their detour through c.
The steerer therefore learnt the route's usual trip, which was the value that stands for no link. A shorter trip replaces the usual one only in the first 20 frames, or after ten minutes.
Until then no trip could count as longer. So b had one longer route instead of two, as c had, and the sites shared the fault.

**Fix.** A route's first measured trip replaces that of a missing link.

| the seed's five faults, with seeds 1 to 12 and 666 | fail |
| --- | --- |
| 0.7.0 | seed 3 |
| before the fix | seeds 3, 6, 8 and 666 |
| after | none of those four |

We measured no cost. A first guess, that a stale link had been learnt as it aged, was wrong: a print of the usual trip showed 146 years.

Tests: `UsualTrip.IsLearntOnceAMissingLinkIsMeasured`, and the scenario `new-steerer-lacks-a-link`.
