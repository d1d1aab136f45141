# Replies from the kernel, under a lease

**Problem.** [AF_XDP](af-xdp.md) gave twice chronyd's replies, and the aim was five to ten times. A send in copy mode
costs about as much as a socket's, so no work on the Responder could get there. That entry turned down answering in the
kernel, as three times chronyd for a second implementation that sees no clock guard. Both halves of that were wrong:
the figure came from the benchmark, and the kernel needn't implement the answer.

Figures are from a 32-vCPU guest that ran nothing else, for one server core unless they say otherwise. chronyd gave
130,000 to 180,000 replies a second. [The server's page](../docs/performance/server.md) has the final ones.

## The design

| way | for | against | chosen |
| --- | --- | --- | --- |
| the whole Responder in BPF | no thread to wake | a second copy of the interval arithmetic and the encoder; no guards; answers while the server is paused | no |
| AF_XDP with zero copy | one Responder | a paused server would cut off the machine; no card to try it on | no |
| a lease: the thread makes one reply, and the program says how old it is | the arithmetic and the guards stay in C++; a pause ends it in 1 ms | a second SipHash; the age is width | yes |

The program's clocks can be slewed by a quarter, so the age is known only as 0.8 to 4/3 of what they show. That is 27% of
it in half-width, and the reason why leases are short and are given only under load. The host moves the edges, with the rates
that it has anyway. Where the witness or a VMClock could notice something within that millisecond, there are no leases.

## The bottlenecks, in order

1. **The askers' work on the server's core.** On a plain veth pair a send runs the receiver's stack, and XDP copies each
   frame once more. That hid the kernel's lead. Each end now receives in a pinned thread of its own, and the server is
   charged for its own.
2. **SipHash in BPF,** which has no rotate. Two whole packets take about 190 rounds with the key. A pass over the header
   and nonce, and a MAC that covers the common part through a digest, take 58.
3. **Cards.** One request in 20 has one, and went to the thread at five times the cost. The program now answers it and
   keeps a copy.
4. **The judge.** `count_if` takes its predicate by value, and this one held 20,000 keys, so each batch of replies copied them all.
5. **Runs without leases.** A server grants none for its first 1.5 s, or after a step of the wall clock. The benchmark
   now waits, and prints the kernel's share. One core then gave 1.08 to 1.12 million.
6. **The askers again.** Two cores gave 2.2 to 2.3 million and four 3.9, but eight only 4.2 to 4.3, and were 41% idle. Sixteen
   senders did little better than eight. An XDP program at the askers' end now copies each reply for the judge, and sends its frame back as
   the next request. Eight cores then gave 7.0 and 7.9 million.
7. **Renewals.** With one every 50 µs the thread had 22% of the core, and a hash of the destination 3%. The program now
   remembers the last destination. For renewals:

   | renewed after | million replies a second, two runs | half-width that the age adds, by calculation |
   | --- | --- | --- |
   | 50 µs | 1.24, 1.35 | 7 µs and the wait for the thread |
   | 200 µs | 1.38, 2.09 | 27 µs |
   | 400 µs | 1.98, 2.00 | 53 µs |

   It is 50 µs until the server slows its hosts down, which costs them up to 280 µs, and then 200.
8. **Starved reply threads, on several cores.** A tenth of the requests went to the threads there, which then had 44% of
   a core. That is what a lease running out again and again would give. Three runs of each remedy, on eight cores:

   | remedy | answered by the kernel | million replies a second |
   | --- | --- | --- |
   | none | 91 to 93% | 6.1 to 8.4 |
   | reply threads at nice 0, not 4 | 91 to 93% | 6.8 to 8.7 |
   | each pinned to its queue's core | 91 to 93% | 6.7 to 8.1 |
   | renewing before the batch is answered | 90 to 93% | 6.3 to 8.4 |
   | all three | 90 to 92% | 7.3 to 8.5 |
   | the kernel's receiving threads at nice 19 | 99 to 100% | 7.0 to 11.8 |
   | those in `SCHED_IDLE` | 99 to 100% | 7.6 to 12.4 |

   The three changes to the server were the wrong guesses. The likely reason is that nice counts only within a process's scheduling
   group, whose one share is [spread over all its cores](twenty-thousand-processes.md), while each of the kernel's threads has a whole
   share. So the remedy is the operator's, and the benchmark has a row for it. On a machine full of other work, one run with it gave a
   quarter of the replies.

## What is left

Eight cores give 5.4 times one, or 5.8 with the remedy, and sockets 5.1. With the remedy the queues share only the thread that lists hosts,
yet a reply's CPU time rises from 0.52 to 0.71 µs. One core's runs also differ widely, from 1.4 to 2.2 million.
Where the host puts the guest's CPUs would explain both, but the guest can't see that.

Half of one core is now the program itself, and 6% is waking the askers' thread. 58 rounds of SipHash are about 1,500 instructions, and
each frame is seven cache lines that another core wrote last.

A saturated kernel is twice as wide as saturated sockets at the median, at eleven times their rate. Its requests wait in the interface's ring,
before anything stamps them. A card's hardware stamps could take that out, but there was no card to try.

The Pacer needs 512 round trips a second, and the program reads none. The requests that renew leases bring thousands, so it needed
no sampling of its own, only the count of the others for its rate.
