# A slow peer leaves its site's scope unpinned

Found by the tester who checked the record of reads, a model. **Not fixed.** It costs width only.

In a site of two beside another site, one server's packets take 5 ms longer each way. The site's scope then gets no pins, and
widens at the drift bound until the lag ends, on the quick server too. The slow anchor gets no cluster pin, since one that has outgrown its row
would hand its width on. Without that it gets none in its site's scope, and its peer is not pinned alone.

We tried pinning a slow anchor anyway while its site needs it as the second source. In the simulator, the scope still widened to 7 ms
for the first 20 s, and then held 2.5 ms. But the quick server's width in the cluster's scope doubled, and the other site's grew by a fifth. A slow server
is promised to widen no other, so that was undone. Seed 64022164, which looks alike, was not changed by it.

Test, expected to fail: `slow_peer_unpins_site_scope`.
