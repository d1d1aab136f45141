# Jitter on the way out alone still restored a floor

Found by a tester of [the fix for jitter](jitter-restores-disproved-floor.md), a model. With 8 ms of jitter on the way out only, up to 7 of 48 hosts took a wrong floor back, and read up to 2.1 ms out of order.

**Cause.** With one quiet way, pairing the quickest request with the quickest reply finds no more than single exchanges do. And a small beat asks for a small mark, which most late requests show.

**Rule: the beat must stand out from the later round trips, by far more than their number and their jitter explain.** The least of n lies about an nth of the jitter above what the path can do. A floor comes back only if
the beat lay 26 times that far below it. So the more jitter, the longer the trial. In six such scenes of 40,000 trials each, `FloorTrial` alone restored a wrong floor 3,881 times before, and 6 times now.

The tester proposed to count a request against the floor if it is less slow than the replies are quick. That leans on the exchanges before the beat, which may have been late, as the last such rule did when it lost true floors.

**Cost.** At a mean jitter of 3 ms each way, a freeze of 4 ms during an exchange costs the floor for 4.5 s, not 3. Paths with under 1 ms are as before.

**The cases were wrong too.** They took any wide span for a disproof. But a host is also wide for one round after a false jump, if the wait in the server's queue hid that exchange's beat. It has then disproved nothing, and its
wrong floor is the broken assumption itself. They now also look for the disproof in the agent's log, and still fail on the code from before both fixes.

Tests: `one_way_jitter_restores_disproved_floor`, and `Trial.NorDoesJitterOnTheWayOutAlone`.
