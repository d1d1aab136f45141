# One site's wrong hosts set the time, though most of all hosts were sound

Found by a tester of the time core, a model. Three sites had 4, 6 and 4 hosts. While all servers were off, the six jumped back by 50 ms. Sound hosts then read up to 44 ms out of order, in some runs.

**Cause, by reading; it was not traced.** Each server counts the hosts that it hears within 400 ms of the first, and hosts ask their own site first. So that site's servers can hear only the six, which agree.
Two servers of one site are then a source for all others. [The argument](../../../docs/safety.md) assumes that most of those that a server hears are right, but the manual had said most of all hosts.

**Fix.** A server without a span now [hears a sample of every site's hosts](../../a-sample-of-every-site.md).

**Tests.** The case `one_sites_wrong_hosts_set_the_time`, which was wrong in 3 runs of 5, and the scenarios `one-sites-hosts-jump-alike` and `a-large-sites-hosts-jump-alike`.
