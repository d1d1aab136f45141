# A site that split in two had no anchor to fit the others around

**Found** by the tester of the core, a model, as a lead: a signed overflow in `fitted()` in 4 of 17 runs of a build with UBSan, with 6, 8 and 10 anchors in a site that was split into two racks.
Two of those runs raised the alarm "two pins may not overlap", so the check refused the frame. No span was wrong. Twelve runs of the unchanged programs showed nothing.

**Cause.** 897ffec [blames a local cut](cut-links-pass-for-distance.md) on one of its ends, which then counts as slow. If that struck a site's first three anchors, all quick ones were
spare, and no anchor led. The first was then fitted around nothing, from the largest and smallest durations.

**Fix.** Those lead that are of the same rank as the best, spare or not. Whenever some anchor led before, the same ones do.

**Cost.** None. **Test.** `Ranking.SomeAnchorsLeadWhenASiteOfSixSplitsInTwo`, which fails without the fix.
