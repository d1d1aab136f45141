# A sound site pays for the only link

Found by the swarm, and sorted out by its tester, a model. The only link between a site of three and one of two becomes 18 ms slower. On 0.5.0 the larger site had 21 ms, where the judge allows 10.8.

**Cause.** The manual lets the two ends share the cost of one bad link. The judge, like the rule on width read strictly, wants the end that is a majority to keep its width. Either the minority must pay, or the rule needs an exception.

**[The minority now pays](../../the-swarms-last-percent.md).** Test: `only-link-slows-beside-a-majority`.
