# Seats and incarnations

## The problem

A server that comes back with an old disk has forgotten promises, and can't know it. The starting
design gave it a random incarnation, to be committed "in place of the previous one". That had not
been tested, and it doesn't say when the new one begins to count.

## Replacing an incarnation

1. **Swap it in one entry.** With a, b and c, the majorities {a, c} and {b, c'} share nobody. The old
   c can have voted for a while b seats c' and commits with it. The Spin model finds this
   (`SEAT_TAKEN_AT_ONCE`).
2. **Swap it, and have the newcomer hold back until it hears of the commit.** We believe this is safe,
   but trust is then a private flag of each server, with a proof of its own. Not built.
3. **Vacate the seat, commit, then fill it.** Built. Vacating only shrinks the set of majorities, and
   filling keeps the names and their number, so neighbouring majorities always meet. That is all that
   logless reconfiguration asks for. It holds for any number of seats at once, so a dozen servers
   return in the same two commits as one. A voter needn't even know whether it is trusted: the
   candidate compares its incarnation with the seat.

## Joint changes

Changing one member at a time needs no joint phase for safety. We have one anyway. A change must be
saved by a majority of the old members too, and a successor can only finish that if the register
names them. The price is a second fsync for each change.

## What else the design had missed

- **The note can outlive the disk.** If the disk still has the membership that the note names, nothing
  is lost, however old it is. If not, the note is evidence: when every disk has gone back past a saved
  roster, the cluster waits for an operator and doesn't quietly undo the change.
- **Our first form of that evidence was wrong.** A server testified to the last durable entry that it
  had held. The swarm found a winner that saved its first entry, told nobody and lost its disk; one
  empty disk then held up the cluster for good. A server now testifies only to what it knew a
  majority to have saved.
- **Half the seats can recover twice.** Of four servers, {a, b, c'} and {c, d, a'} both qualify, with
  late votes from the old a and c. So a recovery counts only incarnations that answered both its poll
  and its vote. They were all alive at one instant, which rules out one of the two. This one is
  reasoned; no search has produced it.
- **A recovery order can be replayed.** Our ticket first lapsed only with the epoch. A test paused a
  majority, took a ticket, resumed them in the same epoch, and later used the ticket to split off one
  server. Now any sign of a steerer voids it.
- **Servers dropped by `recover` can be a majority of their old roster.** Restarted together, they won
  two epochs among themselves before they learned of it. A server that hears no steerer after its
  start now asks a few members and seeds for news before it stands.
- **"All members answer" is empty for a roster of one.** A cluster grows from one server, whose disk
  then goes back. It needs nobody's vote, and its new epoch would overwrite the others' register. It now
  listens twice as long, and takes any candidate's newer position as a reason to wait and ask. If it is
  also cut off, it goes on alone: see [strays](strays.md).
- **A change that changes nothing must still be a change.** The simulator's swarm had a client give up
  on removing a server, then add it, which was acknowledged as already so. The late removal still
  matched the roster version, and undid that. Such a request now raises the version.
  That in turn kept any change from being confirmed on slow disks, since the client made a new request
  every 500 ms: with 1 s for each fsync, one `add` and one `remove` reached roster version 96 in 40 s.
  The client now keeps its request, and no change begins until the last is saved.
- **A register without seats spread.** A server whose disk has lost the configuration that its note names keeps the
  note's payload, with every seat vacant. In the simulator's swarm a seated server took that register from it, lost its seat
  and its time, and the cluster went by the disks: 4 times too wide for 30 s. Never taking such a register would stop a
  forced election for good, since its holder backs no older candidate, and a lone stray must take one with a later roster.
  So a seated server refuses it only for its own roster, which it can tell by the digest, and unless it is forcing an
  election. Our first form of that exception hung, because losing the seat also cancelled the operator's word.
