# A relay with a port for each datagram stopped commands

Found by the tester of [passes](replayed-query-gets-a-larger-reply.md), a model. Behind such a relay every command timed out, where 0.5.0 worked.

**Cause.** A pass was for one port, and each request came from another.

**Rule: a command that shows its machine's pass from another port is offered one for all ports.** Half of a pass is for the address, and half for the port.
Only a holder of the key can put the new pass on a request, so other commands' recorded requests stay bound to their port.

| not taken | why |
| --- | --- |
| always a pass for the machine | Any recorded query could be aimed at any of its ports. |
| fall back to the requests of 0.5.0 | Those can be replayed from any address until the keys are rotated. |

**Cost.** Such a command takes a third round trip. A recorded request fits a given other address or port with odds of 1 in 8 million at worst.

**Tests.** The case `relay_with_a_port_per_datagram_stops_commands`, and `Passes.HoldForAMachineOnceItsCommandHasChangedPorts`.
