# The steerer of 96 servers was deposed by its own traffic

Seen on real machines, and traced in the simulator by a model that studied the global target.

With 96 servers on three continents, steerers followed each other for 15 s with no fault. Each change of the register made every follower fetch all of it, three or four times.
That filled the steerer's interface. Followers fell silent, their heartbeats were sent again through relays, and the next steerer met the same.

**Rule: the steerer's traffic grows neither with the size of the register, nor with the load, nor with its own losses.** [The journal](../../the-steerers-load.md) has the parts, and what each gains.

**Cost.** A lost fetch is repeated after 250 ms, and not 62. A server keeps its last eight configurations in memory.
Where pins are wide, a host of a busy site may use a server without a pin of the cluster's, which adds a local hop in that scope.

**Tests.** `FarSite.*` and `Relay.IsSoughtWithFewTriesWhenManyFallSilent` in `tests/quorum`; `Room.*` in `tests/sim`; and the benchmark `bench/scenarios/target/steerers-load.toml`.
