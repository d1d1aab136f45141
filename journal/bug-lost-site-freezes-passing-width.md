# A site that was lost in a congestion left the others wide for good

Found by a tester of the time core, a model. Three sites had 2.7 ms. Their links were congested, which gave 6 ms, and one site went down. The others stayed at 6.1 ms after the links had recovered.

**Cause.** While a site is away the others keep its room free, so that its return costs nothing. That room is whatever the links called for in the last frame before the loss.

**Rule: if the absent sites were past 5 ms themselves, and all others could be within it, the room shrinks at β until those are at 4 ms.** Hosts had 4.1 ms after 16 s.

**Cost.** No steerer can tell such a site from one that is simply far. That one now returns wider, by β times its absence at most, and narrows at β. At 20 ms each way, after a minute away, it had 16 ms where it has 10,
and was back at 10 after 40 s. The others had 4 ms in place of 10 meanwhile.

Giving the room up at once also passed, but a far site would then pay in full for the briefest cut. Doing so after a minute left the others past 5 ms for that long.

**Left.** If the absent site was just within 5 ms, its room is kept as before.

Tests: `lost_site_freezes_passing_width`, and `tests/sim/faults/site-is-lost-in-a-congestion.toml`.
