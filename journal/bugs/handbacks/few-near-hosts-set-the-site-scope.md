# Four wrong hosts of fourteen set a site's time

Found by a tester of the fixes, a model. All servers rebooted while four of a site's seven hosts were frozen for 5 ms. Seven more
hosts were 40 ms away, and too wide to fault them. Sound hosts read 3.8 ms out of order. The manual had been changed to admit it, though 0.3.0, which
counted alike, promised that most of *all* hosts must be wrong.

**Rule: most of a site or a region, unless they are most of all, don't outvote a third of their own that the whole vote allows,** if that is three hosts. Each edge is widened
to hold that many spans. Where that third is the wrong one, it costs the site the width of their error, and they stay wrong until it fades. Where it is only stale, the site starts as wide as it is.
Both need servers that hear hosts of other sites too.

**Two earlier forms.** [Any three were enough at first](three-wrong-hosts-of-twelve-stay-wrong.md). Then the third counted only if its spans missed the median. But after one such reboot the sound hosts are wide enough
to overlap the wrong ones, and contradict nothing, so the next freeze gave wrong spans in 8 runs of 8. Counting edges needs no contradiction.

[If nearly all of the site is frozen](nearly-all-near-hosts-set-the-time.md), the bug stays.

Tests: `few_near_hosts_set_the_site_scope`, which plays six reboots, `HandingBackScopes.MostOfASitesHostsDoNotOutvoteThree*` and `HandingBackScopes.NorThreeWhose*`.
