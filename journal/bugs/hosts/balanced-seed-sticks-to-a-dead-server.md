# Behind a load balancer, a client stuck to a dead server

Found by a model that tried public reports on 0.6.0. With one of three servers dead, a new host waited 35 s if the balancer gave its first two flows to that one. `status` and a remote read exited 3.

**Cause.** One address was taken for one server. The agent changed its source port after 8 rounds and then 16, which are 2 s apart on a cold host. Commands and remote reads kept theirs.

**Fix.** A client that knows of no server yet tries further ports.

| client | a new port | the earlier ports |
| --- | --- | --- |
| agent | with the first round after a second, six times, and then after every 7 s | are closed, as a round begins |
| remote read | at each silence after 50 ms, up to 12 in a read | stay open, since [a silence counts only on a port that did](../liars/short-timeouts-add-up-to-a-silence.md) |
| command | every 250 ms, up to 12 | stay open until a roster has come |

A balancer may also give each datagram to the next server. A command's pass is good at only one, so with three in strict turn no request ever bore the right one. It now sends more copies each time that an address replaces its pass.
And once it has the roster, it prefers a member's own address to the one at which that member first answered.

**Rejected.** A new port in every round: the first rounds are 24 ms apart, so a far seed's reply would always find its port closed. Backing off to 256 rounds, as for a silent server: a host that starts before its cluster could then keep a dead flow for eight minutes.

**Cost.** More entries in NATs while no server is known: about four ports for each host in 30 s (derived). The study's host has time after 3.1 s.

**Not covered.** An agent all of whose known servers have moved still changes ports after 8, 16 and more rounds. A server's own seeds are asked from its fixed port.

**Tests.** The case `balanced_seed_sticks_to_a_dead_server`, `PortWatch.TriesOtherFlows*` and `CommandSocket.*`. The kernel refused a rule that rewrites each datagram's address in the cases' namespaces, so only that last unit test covers datagrams in turn, and only the passes.
