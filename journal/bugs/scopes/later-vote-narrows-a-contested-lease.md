# A later vote narrowed a contested lease

Found by a model that read the code against its argument, and shown in the simulator at 6 of 6 seeds. A site reads by a lease, all servers reboot, and four of its six hosts jump back by 12 ms. The first vote holds the sound host's dissent, and challenges it. That host drops its lease, and votes with its wide base span. A second later the vote on leased spans narrows to the four. Two sound hosts were then 5 to 8 ms out of order.

The vote on base spans had both rules that prevent this. The vote on leases was built beside it, and had neither.

**Rule.** A challenged host keeps its leased vote, and a contest in either vote ends all narrowing by both.

The finder's 500 further seeds showed four more ways to lose the one sound host's dissent:

| how | rule |
| --- | --- |
| With no span of cluster time, the host sent its old lease without its vote in the cluster's scope, by which servers weigh it | Servers count such a lease too. Having the host send both or neither was tried first, and 2 of 400 seeds still found a way |
| A leased span replaced the host's old base vote, or its cluster vote ended first and let any server end the rest | Challenged votes end together, when one is refuted or all have a span as narrow |
| The vote on leases began only with the first lease, and so missed other sites' hosts. It also ran before the base spans were known | It hears every host, and is counted second |
| The sound host had no live lease, and its wide base span held the others' wrong one | Hosts give no lease beside a readable base span once any has shifted against the rest. Asking whether that host had a lease failed when it lapsed between its request and the count |

Among 800 fresh seeds of the finder's generator, two other kinds left a server wrong, and both are beyond the assumptions. One server had heard seven hosts, of which four had jumped. Another counted again once the jumped hosts had narrowed inside the sound one's span, which then showed no error, and was 0.14 ms off.

**Left.** If the challenger reboots again within seconds, the sound host's old vote ends, as in 0.6.0. The four that jumped go on reading wrongly inside their servers' wide spans, as [half of a site's hosts with one error](../../../docs/guarantees.md#assumptions) always could.

**Tests.** `Scenarios.NorInTheVoteOnLeasedSpans` and `LeasedDissent.*`.

**A gain beside it.** Both votes now have the same hosts, and so end in the same round. `servers-replaced-in-a-cut` had passed at 2 of 6 seeds, and passes at all 6.
