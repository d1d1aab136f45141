# A site that was lost in a congestion left the others wide for good

Found by a tester of the time core, a model. Three sites had 2.7 ms. Their links were congested, which gave 6 ms, and one site went down. The others stayed at 6.1 ms after the links had recovered.

**Cause.** While a site is away the others keep its room free, so that its return costs nothing. That room is whatever the links called for in the last frame before the loss.

**Tried, and undone.** If the absent sites were past 5 ms themselves, and all others could be within it, the room shrank at β until those were at 4 ms. Hosts had 4.1 ms after 16 s.
But no steerer can tell such a site from one that is simply far. That one returned wider, with 16 ms where it has 10, and [its loss widened a narrow site](far-sites-loss-widens-a-narrow-site.md).

Giving the room up at once also passed, but a far site would then pay in full for the briefest cut. Doing so after a minute left the others past 5 ms for that long.

**Rule: [no room grows while a route is longer than usual](../../whoever-has-the-fault-pays.md).** Hosts had 5.6 ms 3 s after the congestion, and 3.7 after 16 s. They narrow only at the slew, since the lost site's last links were slow.

Tests: `lost_site_freezes_passing_width` and `site-is-lost-in-a-congestion`.
