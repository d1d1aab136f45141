# A true `--down-for` narrowed nothing after a short restart

Found by the swarm; also K111. Restarted servers listen for 3 s before they use the word, and it counted back from then. So 2.5 s no longer reached the outage.

**Rule.** The word may be used at any moment of the command, so it has always had to hold throughout. The command now adds its own running time to it, less a tenth for a clock that is being slewed.

**Cost.** None known. Not measured.

**Left.** The words that it passes on to sites and regions at level 4 get no such addition.

**Tests.** `true-down-for-narrows-nothing`, `seed-1475`; `OperationTest.RecoveryAddsItsOwnTime*`.
