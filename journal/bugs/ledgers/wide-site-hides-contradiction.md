# A wide site span hid a contradiction

Found by the tester of the manual and `order`, a model. After a site rebooted, its scope was wider than the cluster's.
Ten of ten ledgers that the cluster's spans contradicted were only "unproved".

**Cause.** The scope was picked by its kind, on the assumption that a site's spans are the narrowest.

**Fix.** Every shared scope is asked (`judge_in_shared_scopes`). A contradiction outweighs a proof. In a chain, one
scope must prove an event later than all earlier events of an origin. Proving each pair in its own scope would need a
frontier of events, whose size made-up input could drive up without limit. The rule proves all that the old one did,
unless another scope contradicts it.

**Cost.** Up to three comparisons in place of one. The twin in `Scopes.AgreesWithLookingAtEveryEarlierEvent` had the old rule,
and now has this one.

**Test.** `tests/cases/ledgers/wide_site_hides_contradiction.py`, and
`Misreading.AWideSpanInTheSiteHidesNothingThatTheClustersShows`.
