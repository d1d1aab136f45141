# Checking order without a shared clock

## The problem

On one machine the oracle brackets every read with that machine's clock. Across machines there is no
such clock; the one under test is the best there is.

## Options

- **Compare wall clocks.** They agreed only within tens of milliseconds, ten times the widths under test.
- **Ship every read to one checker.** 3 million a second, and it would still need a clock to order them.
- **Chains of messages.** Built. A message carries the highest lower edge that its sender knows of, so
  one number covers every earlier read along every chain. It is blind below a message's time in flight,
  so the verdict prints the least margin that it saw.

We added a second check, of each machine's spans against its own counter. It sees what chains can't: an
error that all hosts share.

The margin was never below 3.0 ms, in a network with round trips of 2 to 3 ms. So these runs show that the
system works across real machines under faults, and say little about errors of microseconds. Those are
for the simulator.

## What we expected, and what happened

We expected the first limit to be the servers' CPUs. At 20,000 hosts a server took 8% of a core and its
tunnel twice that. Local hops were most of every width: at the servers 0.5 to 0.9 ms over a geography of
1.2 ms, and as much again to the hosts.

At 100,000 hosts we first kept the request rate as it was, with a poll a second. The headline held at
4.69 ms, but a first reading taken in the rush of the start was up to 15.6 ms wide and lasted until the
next poll. We then ran the default poll, five times the traffic, and all widths doubled. No takeover was
false in either, although heartbeats shared the tunnels with the hosts.

The swarm found the same in three seeds, each a first answer from a late packet. A cold host now passes
over up to two answers wider than 5 ms; that mends those seeds, and has not been tried on the machines.
Not built: shedding should watch hosts' round trips as well as a server's own load,
since a queue ahead of the kernel's stamp is invisible to the server.
