# A slow peer leaves its site's scope unpinned

Found by the tester who checked the record of reads, a model. It costs width only.

In a site of two beside another site, one server's packets take 5 ms longer each way. The site's scope then gets no pins for 35 s, and
widens to 11 ms, on the quick server too. Once pins resume, its hosts still read 9 ms, since they need the slow server as their second source.

**Cause.** A row's limit loosens at the slew, 150 ppm, but the links to a lagging anchor get worse at 200. So each pin that renews its row would hand 50 ppm
on to the others, and it gets none until the limit has caught up. Without a cluster pin it gets none in its site's scope, and its peer is not pinned alone.

**Two fixes were built and undone.**

| fix | what it did | why it went |
| --- | --- | --- |
| Pin the slow anchor anyway. | The scope reached 7 ms, and then held 2.5. | The quick server's width in the cluster's scope doubled. A slow server is promised to widen no other. |
| Have it begin a new oscillator, which has no row. | The quick server stopped at 2.5 ms, nobody else widened, and the case was right. | Only its one peer links the new oscillator to the old row, and that is no proof. So after a short lag it narrowed only at the slew, for 11 s and more. The swarm found that at seed 86002858: 39 of 40 seeds of that file failed, where none had. |

**Rule: [such an anchor is lent a pin every 2.5 s](../../whoever-has-the-fault-pays.md).** The quick server reached 1.7 ms in its site's scope, and a host 5.3, of which 5 are the lag.

Tests: `slow_peer_unpins_site_scope` and `tests/sim/faults/steering/short-lag-in-a-site-of-two.toml`, which the second fix failed.
