# After the rise from level 4, a site's era passed for the cluster's

Two testers, both models, found it on real processes. The servers of a site that had once begun an era of its own lost cluster time for good. If every site had, no server had any.
Where that race was won, the site's era fell, so its earlier tokens were foreign, and a remote handle of 0.6.0 never read again.

**Cause.** Until its first permit, a site's steerer pins in the site's own era. At level 5 a server took any higher number for a new era of the cluster, and its note, peers and hosts kept it there.

**Rule: news of a narrower scope raises the cluster's era only above every number that a scope may have had.** A noted era that came with no cluster span is doubted at the start, so upgrading mends a cluster that 0.7.0 has damaged.
A host lets a scope's number fall to that of a readable cluster time. Clients of 0.6.0 go on hearing the old number, and new eras are numbered above it.

**Not chosen.** A new number for the cluster at the rise, above all its scopes', would let no era fall. But an agent takes a new era beside a readable span for a jump of its own clock, and released agents can't be changed.

**A wrong guess.** The first draft put a doubted era back to none. Each frame of the cluster would then have dropped the site's spans, so it goes back to the frame's era.

**Cost.** The era in a site's readings still falls once. The library of 0.7.0 refuses that scope's earlier tokens.

**Tests.** `AfterLevel4.*`, `rise_from_level_4_ends_a_sites_cluster_time`, `rise_from_level_4_lowers_a_sites_era`, `rise_from_level_4_refuses_earlier_tokens`, `from_level_4_with_eras_of_their_own` and `upgrade_gives_cluster_time_back`.
