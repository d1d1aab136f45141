# Removing a dead server ended a cut-off site's scope for its hosts

A model found it on real processes.

**How it showed.** A site's servers had lost the other sites' servers, while hosts reached all. An operator removed its dead third server. The other two steered on, but the hosts passed 5 ms after 10 s, and then refused.

**Cause.** Hosts took no lease from a server whose roster gave the site other members than the newest that they knew.

**Fix.** The digest of a site's servers is a sum, so a host can tell when up to three of a stray's listed servers have left and none has come. It then takes the leases of those that stayed.

**What is left.** The hosts still refuse if the site has gained a server meanwhile, has over 16, or if the region has changed in another site. The check guards against an old disk that steers alone by an earlier list, and a digest can't show who is in a larger one.

**Test.** `tests/sim/faults/scopes/dead-server-is-removed-in-a-cut.toml`.
