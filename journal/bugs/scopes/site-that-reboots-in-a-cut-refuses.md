# A site that reboots in a cut refuses reads in its own scope

**Open.** The model that listed the known bugs found it in the simulator's judge, whose excuse `cut-off-scope` also covered refused reads.

Without that excuse, we cut a site off at feature level 3 in eleven ways. Hosts that rebooted got their site's span, and so did restarted processes.
Reads were refused only when the site's hosts and most of its servers all lost their clocks, by a reboot or a suspend, in the cut or just before it.

**Cause.** At most one server that the hosts reach still has the time, and one is never believed alone.

**Why there is no fix at level 3.** The cluster's steerer pins the site's scope near cluster time, and the site doesn't know how long it was down. A run with a short outage and one with a long outage and slow wall clocks look alike
inside the site, and need different answers. Only an era of its own could go on safely, which is what level 4 adds.

**Test.** `site-that-reboots-in-a-cut-refuses`.
