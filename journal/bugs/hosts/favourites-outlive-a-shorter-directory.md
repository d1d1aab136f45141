# A pool's favourites outlive a shorter directory

Found by the sanitizers' run of CI, before any release had it.

**Cause.** A pool keeps its favourite servers first, and counts them. A new directory can drop servers, and the count was set right only by the next ranking.
That was harmless until ranking began to ask for the favourites' pace, which it does before it counts them anew. An agent then read past the end of its list.

**Fix.** Adopting a directory keeps the count within the list.

**Cost.** None.

**Tests.** `Recover.GivesTimeAgainOnceASecondServerHasItFromThreeHosts` met it under the sanitizers. It has no test of its own.
