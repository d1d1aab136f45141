# At a large site, a plain freeze could cost the floor

Found by a tester of the fixes, a model. With twelve servers, 1 to 3 in 100 freezes in an exchange left a host 20 ms wide for good.

**Cause.** [The trial](disproved-floor-is-used-again.md) heard only the servers whose exchanges had beaten the floor. One that was only visited was seldom asked again, and one that had
never been asked before could show no mark, which counted against the floor.

**Rule: lost time marks the links to all servers, so any that was heard before is a witness.** Showing no mark counts against the floor only for one that was, and whose own exchange beat it. Counting every such server failed: a late exchange that spans the freeze beats nothing, and already holds the mark. A trial with no verdict after
32 exchanges is lost.

Excusing a beat also forgot all witnesses, so a freeze in the very next exchange had none. That failed `second_freeze_costs_the_floor` in most runs. Each link now starts again from its last exchange.

**What stays.** Jitter can hide the mark. With real agents on a made-up network, freezes of 9 ms cost the floor in none of 10,392 beats at 0.1 ms of jitter, in 1 of 11,335 at 2 ms, and in 27 of
6,040 at 8 ms. Since [an exchange with no mark no longer counts against the floor](jitter-restores-disproved-floor.md), it takes 32 in a row.
Freezes of 4 ms at a mean jitter of 3 ms still cost it in 1 of 1,181 beats. A busy machine has such jitter, so the case may fail.

Tests: `freeze_costs_the_floor_at_a_large_site`, and `Trial.AnyServerThatWasHeardBefore*`.
