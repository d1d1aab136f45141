# A slow peer left its site's scope unpinned

Found by the tester who checked the record of reads, a model.

In a site of two beside another site, one server's packets took 5 ms longer each way. The site's scope then got no pins for 35 s, and
widened to 11 ms, on the quick server too.

**Cause.** A row's limit loosens at the slew, 150 ppm, but the links to a lagging anchor get worse at 200. So each pin that renews its row hands 50 ppm
on to the others, and it gets none until the limit has caught up. Without a cluster pin it gets none in its site's scope, and its peer is not pinned alone.

**Rule: a lagging anchor that its site can't do without begins a new oscillator.** The old row is then related by the old links alone, and binds nobody. The new one starts as
wide as the lag. The quick server's span in the site's scope stops at 2.5 ms, and no span in the cluster's grows. Hosts still read 9 ms in the site's scope,
since they need the slow server as their second source. A server of 0.3.0 ignores the request.

**What failed.** Pinning the slow anchor on its old oscillator doubled the quick server's width in the cluster's scope.

Tests: `slow_peer_unpins_site_scope`, and `tests/sim/faults/lagging-server-in-a-site-of-two.toml`.
