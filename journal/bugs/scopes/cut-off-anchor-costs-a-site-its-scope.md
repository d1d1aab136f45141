# One anchor's lost route cost a site of two its own scope

Found by a tester of the fixes to steering, a model. One of a site's two servers lost its route to the other sites, and the site's own scope widened without end: 9.7 ms after 33 s, where it had kept 0.3.

**Cause, fix and cost** are those of [the congested link](congested-wan-costs-a-site-its-scope.md). The anchor was dropped from every scope, and then so was its peer, which was alone.

**Test.** The case `cut_off_anchor_costs_a_site_its_scope`.
