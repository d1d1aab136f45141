# Spans narrow slowly after a site that links two others returns

Found by the swarm, at seeds 64086677 and 64079351. A site's scope is 0.3 to 0.6 ms wide for up to 8 s after the last fault. **Open.** It costs width only.

Both have a link of 30 or 60 ms between two sites that are a few milliseconds apart through a third, and that third site goes away. The cluster's pins then grow to 7 or 15 ms, and a site's pins
must cover them to within the scope offset.

- In 64086677 the link is lopsided, so the two sites' wide pins lie 16 ms apart. On the return they shrink toward each other, and each site's scope ends up a whole offset
  from the cluster's time. Any widening of the cluster's pins then widens its own, until it has slewed back. 25 of 40 seeds of the file fail, most by little.
- In 64079351 the far site's only server reboots meanwhile. Only the long links relate the others to its dead oscillator, so they can narrow no faster than they slew. 2 of 40 fail.

**Considered, and not built.** The far site could go without pins while its link is so much worse, which would keep the others narrow. But its own scope would then widen at the drift
bound for as long as the third site is away, past what it gets now. The offset can't rise faster, since lost frames must be allowed for.

Tests, which fail unless their packets shift: both files in `tests/cases/simulated`.
