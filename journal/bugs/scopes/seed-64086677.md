# Spans narrow slowly after a site that links two others returns

Found by the swarm, at seeds 64086677 and 64079351. A site's scope was 0.3 to 0.6 ms wide for up to 8 s after the last fault. **Fixed in all but 1 run of 80.** It costs width only.

Both have a link of 30 or 60 ms between two sites that are a few milliseconds apart through a third, and that third site goes away. The cluster's pins then grow to 7 or 15 ms, and a site's pins
must cover them to within the scope offset.

- In 64086677 the link is lopsided, so the two sites' wide pins lie 16 ms apart. On the return they shrink toward each other, and each site's scope ends up a whole offset
  from the cluster's time. Any widening of the cluster's pins then widens its own, until it has slewed back. 25 of 40 seeds of the file fail, most by little.
- In 64079351 the far site's only server reboots meanwhile. Only the long links relate the others to its dead oscillator, so they can narrow no faster than they slew. 2 of 40 fail.

**Cause.** We had thought that the offset couldn't rise any faster. But it wasn't rising toward the new widths at all. It follows each site's reserve, which is frozen while a site is away, to keep that site's room.

**Rule: the offset also follows the widths that the present links call for.** It still rises at β at most, so the argument for safety is the same. Both seeds pass, and 1 of the 80 runs fails, where 27 did.
The scopes are narrower during the absence too: 5.3 ms at its end in the first file, where they were 7.2.

**Cost.** The offset never falls in an era. So after such an absence, a scope that loses its own time starts wider, by up to β times the absence, and by twice the remaining sites' geography at most.
Slow anchors don't count, or every lag would raise it for good.

**Considered, and not built.** The far site could go without pins while its link is so much worse, which would keep the others narrow. But its own scope would then widen at the drift
bound for as long as the third site is away.

Tests: both files in `tests/cases/simulated`. `linking-site-returns` is the run that still fails, with 0.89 ms where 0.32 is allowed. It fails at 3 seeds of 24.

## A second cause in the same file

With other packets, this seed later failed at 105 s, long after the site's return. One of site e's two anchors began to answer probes in 5 ms, as the route through the third site does.
The other still took the link's 60 ms. A round doesn't wait for the last of a site's anchors, so that one lost its pins, and the site widened to 0.8 ms.

**Rule: a site's second reply is waited for as long as its first has ever taken,** up to the 200 ms that cost the others nothing. We first blamed the new rule for slow sites, which doesn't act under 200 ms.
