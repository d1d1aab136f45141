# A cut link between two anchors passed for a growing distance

Found by a tester of the time core, a model, at the default settings. 0.3.0 has it too. After either of these cuts, hosts widened by 0.1 ms a second or more, and passed 5 ms within a minute:

- An anchor of a site of two, or two of three, lost the route to the other sites, but kept its LAN.
- In one site of three, the link between two servers was cut.

**Cause.** The steerer reaches such an anchor through a relay, and pins it. But polls aren't relayed, so its links only age, and the policy shared that like any distance. The simulator cuts only whole nodes and sites, so it never showed.

**Rule: an anchor pays alone for links that have drifted by 1 ms, as a slow one does.** That holds if it has no fresher link to any other site. It also holds for one end of a cut within a site that has a third anchor.
Hosts then stayed under 3 ms in three sites 10 ms apart, and under 0.5 ms in one site, sampled every 8 s.

Two attempts fell short, both because the *sound* anchor was left out as strained once the cut ones had widened it. So a site whose anchors are all cut off is slow as a whole, and no anchor is left out
in favour of two that can't reach each other.

**Cost.** All still widen for the first 5 s. A site that is left with one anchor in touch gives no time, and its hosts use another.

**Open.** A whole site reaches just one server of all the others. Its anchors each have a fresh link, so nothing marks them. Asking for fresh links to two anchors of a site would blame the sound
site in the first cut above, where there are only two. Blaming by single far links would take more care than there was time for, since jitter ages those too.

Tests: `one_cut_off_anchor_widens_all`, `two_cut_off_anchors_widen_all`, `one_cut_link_widens_the_site`, and `site_that_reaches_one_server_widens_all`, which is expected to fail.
