# Two wrong hosts of three set the servers' time

Found by the swarm, which then stopped drawing it, and shown on real processes by a tester of the clocks, a model.

Two of three hosts jumped 2 ms as the servers' wall clocks stepped 20 ms. Sound hosts then read 1.3 ms out of order, and
nobody reported a window. Once drift had made the sound host's span touch the wrong ones', three "agreed", and the median
was the wrong pair's.

[Each edge now needs three hosts](two-near-hosts-outvote-eight.md), so the sound host's span lies within the result.

Tests: `two_wild_hosts_set_stepped_servers`, and `HandingBack.TwoWrongHostsOfThreeSetNoEdge`.
