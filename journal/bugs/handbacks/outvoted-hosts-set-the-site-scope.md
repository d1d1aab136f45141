# Outvoted hosts set the site's scope

Found by a tester of the time core, a model.

All servers rebooted while four of a site's seven hosts were frozen for 50 ms. With another site's hosts, the sound ones won the
cluster's scope. But the frozen four won the site's, and a sound host read 47 ms out of order there. Each scope was counted by itself.

**Rule: a host whose span misses the agreed time of the cluster has no vote in any scope.** A sound host never misses it.

Tests: `outvoted_hosts_set_the_site_scope`, and `HandingBackScopes.HostsThatAreOutvotedInTheClustersHaveNoVoteInAnother`.
