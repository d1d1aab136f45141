# A step of every wall clock ended the era if packets queued

Found by a model that looked into why `wall_step_on_two_sites_ends_era` failed on busy machines.

Two sites were 2 ms apart, and every wall clock stepped by 2 s. With 5 ms of queues each way, every host refused reads, and
`status` counted down 17 minutes.

**Cause.** A witness [cleared a server's doubt](../../witnesses-of-a-freeze.md) only if a request was late by less than the link's usual round trip.
A later one counted for nothing, so each server covered the whole step.

**Rule: a server covers no more than its witnesses leave open.** A counter can't have lost more than the request seems late by, plus the old round trip.
That bound needs the same witnesses as clearing: enough servers of one other site that stepped too, and a host. Evidence of lost time still has the whole step covered.

**Cost.** None in width or availability. Where both sites were frozen and a host stepped too, which clearing already assumes not to happen, late packets no longer make a server cover the step by luck.

**What stays.** Spans are wider by half of the bound until that is slewed away. If no reply comes within the 250 ms, as when one of a site's two servers is paused, the era still ends.

Tests: `step_on_a_busy_link_ends_era` and `AfterAStep.*LateWitness*`.
