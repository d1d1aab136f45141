# `status --check` passed a host that was too wide in its site

Found by a tester of the operator's tools, a model. With 63 ms expected of the cluster's scope, a host at 15 ms in a site's scope that expects 5 was in no trouble.

**Cause.** A card carried the largest of the three limits, and servers held the widest scope against it.

**Rule.** A card's limit is its half-width plus the least room that any scope has left. Servers of 0.5.0 judge that rightly too.

**Cost.** None.

**Tests.** The case of this name, and `check_passes_host_cut_from_its_site`.
