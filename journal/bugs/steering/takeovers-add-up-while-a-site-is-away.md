# Takeovers added up while a site was away

Found by a tester of the time core, a model. With one of three sites down, each takeover left all hosts 0.025 ms wider for good: 5.5 ms after 40, where they had 4.5.

**Cause.** While a site is away the others keep their places, as a skew from their links' midpoints. That is taken anew from the last pins whenever the sites that are present change. A new steerer
knew of none, so it always took it anew, with the parting of the counters over the gap in it.

**Rule: a new steerer takes the sites that were present from the last frame.** Hosts then stayed at 4.4 ms. We found no cost.

A tester of that fix, also a model, showed the same beside a slow site, which is pinned but doesn't count as present. A new steerer now takes a site that is slow to have been so.

Tests: `takeovers_add_up_while_a_site_is_away`, `takeovers_add_up_beside_a_slow_site`, and `tests/sim/faults/steering/takeovers-while-a-site-is-away.toml`.
