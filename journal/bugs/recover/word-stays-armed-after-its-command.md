# A word stayed armed after its command had ended

Two leads from testers, who were models; the second is part of K16.

- Each late copy of a request kept its ticket for another 3 s. Requests now tell how old the ticket was when they left, and the 3 s count from then. Commands of 0.5.0 don't, and are treated as before.
- While a far wall clock blocked the era, `recover` exited 0, and the era began whenever that ended. The word is now refused, with the remedy.

**Cost.** A word that such a clock blocks must be given again once that has ended. Not measured.

**Tests.** `Order.IsProlongedByLaterRequestsButNotByLateCopies`, `Floors.NoWordIsKeptWhileAFarWallClockBlocksTheEra`.
