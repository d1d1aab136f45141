# A first span came from the site that the host had just left

Found in the swarm, by the model that sorted its failures: 8 of 40. A host with no servers of its own published a first span of 15 ms, where its network allows 1.

**Cause.** It moved to a better site while the span was held back. Its hop was then worked out against a site that had yet to answer, and came to nothing.

**Rule.** The hold doesn't end early until the chosen site has given time. That costs a round trip, within the hold's usual limit.

Seed 158 at level 4 then showed another form. A false floor made a far site look best. The host disproved it, but went on by the offers that it had weighed with it.
Asking all contacts afresh was tried. Seeds 620000738 and 738419155 also start wide beside a false floor, for under a second, and this does not mend them.

**Tests.** `first-span-comes-from-the-site-just-left`; `first-choice-by-a-false-floor`, which [was mended later](../../the-swarms-last-percent.md).

**Weighing the sites afresh did not mend the false floor's form.** Of 400 seeds of `first-choice-by-a-false-floor`, the same 68 fail with that line and without it, so seed 158 had passed by chance.
The scenario is now an open case at seed 1, and the code was taken out again.
