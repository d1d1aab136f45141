# Runs of lost packets in a short calm stretch

Found by the swarm, at seeds 66003070 and 71016598. A site's p90 was 2.01 and 2.13 times what its network allows, where the judge takes 2.

**Cause.** Chance, on LANs that lose 3% of the packets. In the first, a host lost six of seven exchanges. In the second, it lost three in a row with its site's only server, at
`poll_ms = 400`. Each backed off as it should, and went 1.1 to 1.3 s without a sync, which left it at 0.46 ms. The stretches lasted 1.2 and 3.2 s, so that one gap set the p90.

**Nothing was changed,** in the product or the judge. Both seeds pass only because their packets have shifted, as do 39 others of each file in 0.3.0. The swarm will find such runs again.
Asking more after a loss would break the rule that no loss multiplies the traffic.
