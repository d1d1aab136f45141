# Four wrong hosts of fourteen set a site's time

Found by a tester of the fixes, a model. **Fixed in part.** All servers rebooted while four of a site's seven hosts were frozen for 5 ms. Seven more
hosts were 40 ms away, and too wide to fault them. Sound hosts read 3.8 ms out of order. The manual had been changed to admit it, though 0.3.0, which
counted alike, promised that most of *all* hosts must be wrong.

**Rule: most of a site or a region, unless they are most of all, don't outvote a third of their own that the whole vote allows,** if that is three hosts. The span is widened
to hold what those say too. Where that third is the wrong one, it costs the site the width of their error, and they stay wrong until it fades.
[Any three were enough at first](bug-three-wrong-hosts-of-twelve-stay-wrong.md).

**What stays.** Sound hosts that are wide enough to overlap the wrong ones contradict nothing, and that showed when the same freeze was repeated at five
reboots in a row. Nor is there any evidence if nearly all of the site is wrong: the servers then hear the same as if the outage had been 5 ms shorter and
two of its hosts had jumped. Taking the third-worst edge of a site would cover the first, but three stale hosts of sixty would then set everybody's width.
That was not built.

Test: `HandingBackScopes.MostOfASitesHostsDoNotOutvoteThree*`. On real processes one reboot was wrong before (1 of 1), and right in 4 runs of 4 with the first form of the rule. With the present one it was right in 3 of 4, and 6.8 ms wrong in the other, which was not traced. The case
`few_near_hosts_set_the_site_scope` plays six reboots, and may fail.
