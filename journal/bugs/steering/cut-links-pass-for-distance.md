# A cut link between two anchors passed for a growing distance

Found by a tester of the time core, a model, at the default settings. 0.3.0 has it too. After either of these cuts, hosts widened by 0.1 ms a second or more, and passed 5 ms within a minute:

- An anchor of a site of two, or two of three, lost the route to the other sites, but kept its LAN.
- In one site of three, the link between two servers was cut.

**Cause.** The steerer reaches such an anchor through a relay, and pins it. But polls aren't relayed, so its links only age, and the policy shared that like any distance. The simulator cuts only whole nodes and sites, so it never showed.

**Rule, for a cut within a site that has a third anchor: one end pays alone for a link that has drifted by 1 ms, as a slow anchor does.** Hosts then stayed under 0.5 ms, sampled every 8 s.
No anchor is left out as strained in favour of two that can't reach each other. A first attempt lacked that, and lost the sound one.

**Cost.** All still widen for the first 5 s. A host that reaches only the paying end and the third anchor [widens twice as fast as before](cut-link-widens-hosts-behind-it.md).

**Between sites: tried, and undone.** The same rule for an anchor with no fresh link to any other site kept hosts under 3 ms in both scenes. But it
[cost sound sites their own scope](../scopes/congested-wan-costs-a-site-its-scope.md), which was worse. Nor did it help where a whole site reaches just one server of all the others, since its anchors each have a fresh link.

**Rule: [a link is judged by its last answered poll](../../whoever-has-the-fault-pays.md)**, and the anchor that gives way is lent a pin now and then, which keeps its site's scope. This replaces the first rule too.

Tests: `one_cut_link_widens_the_site`, `one_cut_off_anchor_widens_all`, `two_cut_off_anchors_widen_all` and `site_that_reaches_one_server_widens_all`.
