# True tokens were called future or foreign

Found by two testers, both models. In the last fifth of a holdover, 75 of 352 tokens between two sound hosts gave `FUTURE_TOKEN`. A token of an era that the receiver had not heard of gave `FOREIGN_TOKEN`.

**Cause.** One test answered two questions: whether this host may raise an id so far, and whether any host can have made the token. It also went by the receiving handle's own limit, which the sender need not have.

**Rule: a token is from the future only beyond twice the cluster's limit above `latest`,** and its era's number makes it neither future nor foreign. An id that would lead too far gives `TOO_WIDE`, as it does for any other reason. So does a far token of a later era, since the receiver can't tell where that era began.

**Not chosen.** Giving the id. The wait for a new era rests on no id leading the time by more than twice the limit.

**Cost.** `convert` in a handle's own scope takes a false token that is up to 500 ms above `latest`. It moves no id.

**Tests.** The case `true_tokens_are_called_future_late_in_holdover`, `Tokens.ATrueOneIsNeverFutureWhateverTheLimits` and `Tokens.OneFromAnEraThatThisHostHasYetToHearOfIsTaken`. `Tokens.ABadOneGetsItsOwnErrorAndMovesNothing` demanded `FOREIGN_TOKEN` for a later era, and now has a far token of one.
