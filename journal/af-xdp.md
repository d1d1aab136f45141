# Replies by AF_XDP, and why not in the kernel

[Leased replies](leased-replies.md) later reversed the second half of this.

**Problem.** A reply thread on sockets spent 92% of its time in the kernel, and was level with chronyd
([reply batching](reply-batching.md)). The aim was five times chronyd on one core. Prototypes had promised 7.6
times by AF_XDP and 13 in the kernel. **The product reached 1.9.** All figures here are from a 32-vCPU guest whose
load average was 35 to 150, and runs of one set-up differ by 15% either way.

## What was tried

One server core, a veth pair, 20,000 keys, and every reply's MAC and nonce checked. chronyd gave 153,000.

| step | thousands a second | kept |
| --- | --- | --- |
| sockets | 135 | the default |
| AF_XDP, asked through sockets | 180 to 270 | as a row of the benchmark |
| asked by AF_XDP, as fast as the askers can | 40 to 210 | no |
| the askers keep 1,024 requests waiting | 260 to 270 | yes |
| the reply encoded in one function, and frames prefetched | 309 | yes |
| a second socket for sending, against false sharing | better in 3 pairs of 5 | no |
| interrupt coalescing on the veth pair | 160 | no |
| the askers' receive work moved to other cores | 430 to 550 | no: chronyd gets no such help |
| the same, with the server's receive work moved onto its core | 250 to 360 | no |
| a throw-away XDP program that answers in the kernel | 420 to 540 | no |

The first profile showed why the first step gained so little. With no card in between, a send runs the receiver's
network stack, and the askers' took 47% of the server's core. Askers on AF_XDP were meant to remove that, and at first made
it worse. Their spinning on a full ring was the likely cause, since a window cured it. But their share stayed near half:
veth copies each frame once more for XDP, and a send in copy mode starts a softirq for every frame. A card does neither.

**The wrong guess** was that the prototypes' ratios would carry over. Their packets had 180 bytes, where a request now
has 352 and a reply 317. Their replies were checked by sample, by an asker inside the kernel. And their chronyd ran on the veth
pair, paid for its own receive work as well, and gave 90,000. Here chronyd is run on loopback only, where it is faster.

## The Responder

In a loop with warm caches, a reply took about 0.6 µs with three scopes, and up to 0.15 less with one. The three SipHash
calls (key, request, reply) are 0.29 of that. In the running server they took twice as long, as they were the first to touch lines
that another core had written; prefetching the batch won all five pairs of runs, by 15% at the median. The encoder
came next, at 4% of the core. It stored and loaded its position for every field, because a byte that it writes may alias anything.
Flattening it into one function saved 50 to 110 ns.

So user space is under a third of a reply's 3.2 µs, and a free Responder would give about three times chronyd here. Hashing
several requests at once in vector registers is the next step in user space, but would replace libsodium with code of our own.

## In the kernel

The throw-away program derived the key, verified the request, copied a true reply over it, read the clock twice and signed.
The askers accepted every MAC. It did none of the interval arithmetic, so it flatters the approach. Its NAPI thread had a whole core.

| | AF_XDP | in the kernel |
| --- | --- | --- |
| times chronyd | 1.9 | about 3 |
| clock | the counter, with its witness and VMClock checked for every batch | slewed clocks only; no witness, no VMClock |
| a paused server | is silent | goes on answering until its estimate expires, across a migration too |
| code | the one Responder, and libsodium | a second encoder and SipHash, in C. Directories, cards and handbacks still need the first |
| keys | stay in the process | are in the kernel, for anyone who may read BPF maps |

Half as much again doesn't pay for a second implementation of the answer that can't see the clock guards.

## Decisions about safety

- **Copy mode, always.** With zero copy the card receives all of a queue's traffic into the socket's frames. A paused server returns
  none, and would cut off its own control port and ssh. That follows from how the drivers work; there was no card to try.
- **A BPF link, and not libxdp's dispatcher.** The dispatcher lets programs share an interface, but is pinned and outlives a killed
  process. A link goes with its descriptor.
- **The stamp.** AF_XDP has no receive stamp. Taking the time of the dequeue is safe, but puts the queue into the width. The program reads
  `CLOCK_MONOTONIC`, which differs from the wall clock by its steps alone, so the stamp goes through the
  [same conversion](packet-stamps.md) as a socket's. BPF ignores time namespaces, and with an offset an arrival would
  have come out too early; the tests run the server at +1,000 and −5 s. They fail with stamps 200 µs early, and don't pass without stamps.
- **The stamp overwrites the Ethernet header,** since not every driver has room for XDP metadata.
- **A server that can't attach exits.** Carrying on at half the capacity would hide the mistake until the load came.

## The bug that only the benchmark found

The fill ring had one place for each frame, which looked like enough. But the kernel publishes a received frame before it frees that
frame's place, and a reader that never sleeps gets in between. Sixteen tests with real servers passed, and a spinning asker then
stopped on the check. `XdpQueue.AReaderThatKeepsUpGetsEveryDatagramOnceAndInOrder` failed three times of three before the ring was doubled.
