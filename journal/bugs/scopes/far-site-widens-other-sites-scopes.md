# A site that comes or goes widens other sites' own scopes

**Open** (K107). The tester of the servers' core, a model, added a site 80 ms of round trip away. Another site's own scope went from 0.1 ms to over 5 in three runs of three.
One of those peaked at 8.1 ms, and took 130 s to return. The tester of the swarm, a model, saw 3.2 ms when a site stopped that gave two others a short route.

**Cause,** by reading. The cluster's pins widen to the new geography at once, but the scope offset rises only at the slew. `keep_near` makes every site's pins pay the difference.
For the lost site, a proposed rule is to size the offset for the geography without any one site.

**Tests.** The open cases `adding_a_far_site_widens_other_sites_scopes`, which may also end right, and `lost-shortcut-widens-other-sites-own-scopes`.
