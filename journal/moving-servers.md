# Servers that move

## The problem

`init` turned names into numbers, and the roster kept those. When all servers came back at new addresses, each
wrote to the old ones for ever. The address could be changed only by a steerer, and there was none.

## Options

1. **Keep names in the roster, and resolve them everywhere.** The name server would be the one authority,
   which is tidy. But it does nothing for a cluster that was given numbers, or was founded by 0.1.0, and each
   server would look up 256 names.
2. **A `member move` command.** It needs a steerer, so it fails in the one case that was an outage.
3. **Believe the source address of an authentic packet.** NATs and relays rewrite it, a replay could redirect a
   member, and a copy of a server would fight the original for every reply.
4. **Each server announces its configured address, and the others test it.** Built.

## What the test had to become

Our first design only asked the old address whether anyone was still there. That breaks a server behind a NAT
whose file gives its private address: it works today, and would be redirected to where nobody can reach it. So
the new address must answer too, with a round number that only it was told.

A steerer can't test its own new address. Followers that have accepted it echo its announcement, and it commits
its own entry only then.

A move first went through the ordinary change of roster. But saved changes decide which of two histories
prevails, so a set of backups started on new machines would have earned one just by starting. A move raises the
roster's version and not that count. Losing one costs nothing, since the server announces it again.

## Showing only a lasting roster

`status` showed a steerer's newest roster, committed or not, so a takeover could lower the version. Showing each
server's last saved roster fails the other way: a new steerer may hold version 5 without having heard that it was
saved, and would show 4 after its predecessor had shown 5. So a steerer shows the roster that it inherited, and
calls itself a candidate until it knows that one to be saved. We first waited only for the commit. The swarm then
found, once in 2,600 seeds, a steerer that inherited an unsaved roster, showed it, and lost power.

## Evidence

The quorum's swarm also runs with a move at every eighth step, among all its other faults, and with payloads of
three datagrams. 19,600 seeds kept every promise and ended with every address on the roster.
