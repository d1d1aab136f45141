# Twenty changes at once never ended

Found by a tester of the quorum, a model. With fsync at 25 ms, 17 to 20 of 20 `member add` exited 3, although most
servers had joined.

**Cause.** The steerer remembered eight requests, and waiting ones pushed out the one under way. That was then made
again, which made all others stale.

**Fix.** Requests that have begun are kept apart from those that wait, 1,024 of each, and a stale one is not kept.

**Cost.** None.

**Tests.** The case `many_admins_livelock`, and `Change.IsConfirmedHoweverManyOthersAreAskedFor`.
