# A later vote narrowed a contested lease

Found by a model that read the code against its argument, and shown in the simulator at 6 of 6 seeds. A site reads by a lease, all servers reboot, and four of its six hosts jump back by 12 ms. The first vote holds the sound host's dissent, and challenges it. That host drops its lease, and votes with its wide base span. A second later the vote on leased spans narrows to the four. Two sound hosts were then 5 to 8 ms out of order.

The vote on base spans had both rules that prevent this. The vote on leases was built beside it, and had neither.

**Rule.** A challenged host keeps its leased vote, and a contest in either vote ends all narrowing by both.

**Left.** The four that jumped go on reading wrongly inside their servers' wide spans, as [half of a site's hosts with one error](../../../docs/guarantees.md#assumptions) always could.

**Test.** `Scenarios.NorInTheVoteOnLeasedSpans`.
