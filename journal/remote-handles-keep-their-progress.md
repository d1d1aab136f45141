# Remote handles keep their progress

**The problem.** Testers, all models, found [twelve ways](bugs/library/open-remote-handles-stick.md) in which a remote handle stuck, stalled or used up descriptors. Earlier releases had mended about as many, one at a time.
Nearly all had one cause: a call owned state that belongs to the handle. Each call worked on a copy, with its own ports and timers, and what it had half learnt was withdrawn, lost or merged by rank when it ended.

**The rule.** Only votes belong to a read. `remote_read.h` lists what follows from that.

## How threads share a handle

| option | outcome |
| --- | --- |
| a copy for each call, merged afterwards, as before | Progress is lost in each merge, and sockets and requests grow with the threads. |
| one read at a time, which all waiting calls share | Not built alone. A call that comes during a read waits up to two round trips, so two threads at 40 ms would miss a timeout of 70. |
| overlapping reads in one `Ballot` | Not built. Votes, scopes and canvasses would each need a read's number, inside the safety argument. |
| **one shared read, with side reads on copies while all goes well** | Chosen. A side read lasts one round, and hands back only a reply that tells of a change. |

## What the drawn test found

The first form passed all twelve cases and the older ones at its first run. `RemoteDraws` then drew clusters up to 150 ms wide, with pasts of timeouts, idle spells, lost packets, old seeds and lost sites.

| form | new handles over 1 s | open ones over 1 s | handles whose short reads kept failing |
| --- | --- | --- | --- |
| the first | 8 of 1,000 | 10 of 1,000 | 56 of 1,000 |
| with the mends below | 0 of 20,000 | 0 of 20,000 | 0 of 3,000 |

- **A repeated request kept its nonce,** so that short rounds outran no far server. But then its reply can't be timed, and losses raised the patience for a site 1 ms away to 600 ms. Each request now has its own nonce, and any of them can vote.
- **A read waited for the last one's replies** before it asked again. One timeout then caused up to five. It now asks at once, and the earlier replies only keep the round from counting as silent.
- **A lost reader took the first site that answered,** which may be down to one server. That cost three rounds of three round trips. It now waits for a second answer.
- **The search began only after the silent seeds' tries.** They now overlap, and the tries have a timer of their own.
- **A read that waited for a third server timed out** with two good votes in hand. It now ends with those.
- **A reader in a site with no servers moved for any gain,** as an agent does only at its start. Under jitter it moved all the time.

Between those two rows, 6 of 30,000 open handles took 1.05 to 1.53 s, when a canvass's end began a long round again. A move to a nearer site can still cost a read or two whose timeout is barely a round trip.

## Costs

- A lost reader asks all its seeds and contacts in each round: up to about 30 requests, in at most a dozen rounds of its first second. Before, each thread asked for itself.
- A reader that is away asks its own site once in each read, and not in every third.
- A busy reader that rests on one server no longer waits for its silent seeds once a minute. It asks them in every read, and hears them however late they are. After an idle minute it waits as a new one does.
- On a busy machine, one thread made 5,200 to 7,600 reads a second on loopback, against 6,600 to 8,900 before, in five runs each. The system calls of a read are the same. 500 threads made 18,000 to 21,000 against 20,000 to 26,000, on 65 sockets against 500.
- The sockets ask for the kernel's stamps, which time the replies that waited between reads.
- A handle with names for seeds starts a thread for each look-up while it gets no answer.

The swarm now draws remote reads in a tenth of its seeds, with several rates and timeouts. With them in all of seeds 1 to 120, two seeds failed, as they also did without them, and no remote read was out of order.

On a starved machine, 12 of 200 new handles in a cut-off site took up to 1.44 s. One cause was found by reading, and shown by `Remote.AServersShortStallDoesNotMakeANewReaderAwaitAReport`: a queue of 2 ms at a server passed for a crowd, so the reader waited up to a second for a report on its seeds. Only a server's pace now makes a remote read do that.
