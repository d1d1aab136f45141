# A gap made scopes forget an operator's word

This was the swarm's commonest cause of refused reads: 18 of 32 seeds that were looked at. `recover --trust-wall-clocks` begins an era, and its scopes are born 12 s later. If most servers restarted before that, or a second era began, the scopes waited for their voters' floors, which are a minute ahead.

The word was kept as a third state of "not yet born", which a gap must clear.

**Rule.** A word says when each scope was last near the cluster's time, and that outlasts a gap as any such time does. The third state is deleted.

Two reported holes closed with it. A named time that a frame had refuted still skipped the floors, so the decision now says which word it used. And a word no longer stands in for a frame that running voters remember, since `recover` takes it while hosts read by leases.

**Left.** Such a scope can't be born, so it resumes, and is as wide as after any gap. And voters that restart just after leased frames still [wait for their floor](../../../tests/cases/scopes/scope-waits-for-its-floor-in-a-new-era.toml) in an unattended era. Their disks say only that no frame passed a time 75 s ahead, and a nearer floor would let a stalled disk stop frames sooner.

**Tests.** `restart-before-a-scopes-birth`, `Decision.ANamedTimeThatAFrameRefutesSaysNothingOfScopes` and `Closing.AWordStandsInForDisksButNotForFramesThatVotersRemember`.

**A like wait** (seed 65000128). A scope that was carried into an era by its leases, too far from the new time for a base span, was never seen near. After a power cut it waited 75 s for its floor. Its birth now records how far it led, so it waits 12 s and that lead, and relies on no disk. A field for that lead made the largest frame 199 bytes too large, so it is recorded as an earlier time of nearness. The test is `carried-scope-loses-power`.
