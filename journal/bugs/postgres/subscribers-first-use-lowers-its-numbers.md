# A subscriber's first use lowered its numbers again

Found by a tester of PostgreSQL, a model, by reading. If a subscriber first used the clock after its first copy of the stamps, it lost
[its lead over the publisher's numbers](subscribers-own-commit-stops-subscription.md). No release had this.

**Cause.** The first use set the base to the highest number that it found.

**Fix.** It only raises the base.

**Test.** The case `subscribers_first_use_lowers_its_numbers`.
