# One cut link widened a site, if there was a second

Found by the tester of the servers' core, a model. One link was cut between two of a site's three servers, and its hosts went from 0.1 to 8 ms in the site's scope. Release 0.4.0 was right.

**Cause.** Chains through the far site related the two ends, so neither was `cut_off`, and they shared the detour. Hosts go by a site's second narrowest server.

**Rule.** Between two anchors of a site that can do without one, only chains inside that site count. One end then bears the cut alone, and costs no more than if it were dead.

That alone left hosts at up to 6 ms. The end that hosts ask less gives way, and two hosts that took their servers in turn moved the blame back and forth. It now goes by the requests of the last few seconds.

In a site of two the ends still share it, since its hosts need both.

**Cost.** The end that gives way is wider than if both shared the cut. Not measured.

**Tests.** `one_cut_link_widens_a_site_beside_another`; tests/sim/faults/steering/one-cut-link-beside-another-site.toml.
