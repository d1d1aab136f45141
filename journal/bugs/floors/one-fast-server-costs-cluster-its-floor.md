# One fast server cost the cluster its floor

Found by a tester of the fixes to floors, a model. An anchor ran 0.5% fast while it was paused for 2 s, and was then shut down. Every host went from 0.7 ms to 10.6 for good.

**Cause.** It overstated how long it had held the queued polls, so their round trips seemed to beat the floor. [The trial](disproved-floor-is-used-again.md) then
waited for more exchanges with that server. The timer that the trial replaced had covered this.

**Rule: a node disproves a floor by its own counter alone,** as hosts already did. A beat that needs the peer's word only leaves the floor out of that exchange.

Tests: `one_fast_server_costs_cluster_its_floor`, and `ServerFloors.OneThatOnlyAPeersStatedHold*`.
