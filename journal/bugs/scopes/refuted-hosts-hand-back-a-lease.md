# Hosts that a server could refute gave it a lease

Found by a model that read the code against its argument. A site's servers reboot late in a cut, the hosts that they hear have jumped by 100 ms, and the cut heals during the vote. Cluster time from the other site refutes those hosts, so the vote on base spans gave nothing. The vote on leases went on to the site's scope all the same, and reads were 95 ms out of order. 0.6.0 passes that run.

**Rule.** A host whose span misses the server's own, in any scope, has no vote in a narrower one.

**A wrong first mend** applied that only where the wider vote gave nothing. A vote can also give a span that holds both sides, which outvotes nobody. One of the finder's other runs still failed so.

**Tests.** `refuted-hosts-hand-back-a-lease` and `hosts-inside-a-split-vote-hand-back-a-lease`.
