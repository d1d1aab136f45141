# A cut link silenced the alerts on a site's hosts

Found by a tester of the operator's tools, a model. The steerer's site was cut from one other. A host there refused reads, and no alert was pending 110 s later.

**Cause.** Frames are relayed, so the steerer stays. Its census is not, and no rule used `hosts_unknown`.

**Rule.** `SpanclockHostsUnknown` fires while a site that isn't lost has hosts that the steerer can't count.

**Cost.** None. The alert says that the hosts are unwatched, and not which is in trouble.

**Tests.** The case of this name, and `alerts_test.yml`.
