# A step of every wall clock ended the era, with two sites

Found by a tester of the clocks, a model.

Every machine of two sites stepped its wall clock by 2 s within 30 ms. Now and then every host refused reads, and `status`
counted down 17 minutes. Servers of two sites clear each other's doubt, but one that was cleared stopped saying that it had seen a
step. Those that were a round trip slower lost their witnesses, and covered the step.

**Rule: being cleared doesn't change what a server tells other sites, until its 250 ms end.**

Accepting witnesses that saw no step would be unsafe, since they can't see a loss shorter than a round trip.

It costs 250 ms without new links between sites. A server must hear its witnesses within those 250 ms, so in doubt it polls every 10 ms, however long a frame is. Steps that are further apart
[can still end the era](steps-within-250-ms-end-era.md).

Tests: `wall_step_on_two_sites_ends_era`, and `AfterAStep.AClearedServerStaysAWitnessForAsLongAsItsDoubtWouldHaveLasted`.
