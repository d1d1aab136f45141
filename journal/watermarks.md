# A writer's watermark, and one final stream

## The problem

Four mergers were written as a user would write them. Releasing what is past let 76% of events come late. Waiting for a
watermark from each writer stopped for good when one died. A fixed delay, and eviction, each lost 167 commit-waited
events after a pause of 200 ms. A watermark taken from `latest` passed 8 million events, and was wrong: that edge steps back.

## Which edge

The writer keeps a floor and refuses to begin an id at or below it, so for one writer either edge is safe.

| edge | for | against |
| --- | --- | --- |
| `latest` (not built) | the stream doesn't wait out the width | it binds only this process, so a restarted writer on a narrower span stamps below it; released events still need commit wait |
| `earliest` − 1 ns (chosen) | it is past, so it lies below every process's later ids, and nothing need be saved | the lag includes the commit wait |

The planted bug `watermark-from-latest` is the first row.

## Ids in flight

Each thread has a lane, and an id enters it under the lane's lock only if it is still above the floor. The clock is read
outside the lock. Any thread may end any id, because goroutines move and senders are often other threads. That rules out
a lane with no atomic operation, and one lock for the whole writer would make threads queue. Neither was built.

All figures are from a busy machine (load 40 to 66 on 32 vCPUs), in ns added to an id by `begin` and `end`.

| step | `read_bench`, 1 thread | rounds in turn with plain ids: 1 thread | 4 threads on one writer |
| --- | --- | --- | --- |
| two bare `std::mutex` sections after a fenced TSC read | 15.5, in a loop of its own | | |
| two bare exchanges, unlocked by plain stores: the roofline | 6.9, likewise | | |
| first version, with a sorted list | 23.7 | | |
| flattened, and the id kept in registers | 21.1 | 14.8 to 19.4 | 18.6 to 21.4 |
| one id kept beside the list | 14.2, and 21.9 on 4 threads | 15.9 to 16.7 | 10.3 to 16.5 |

I guessed that the two locks would be nearly the whole cost. They are under half of it. In the other languages the
second crossing into C dominates: Rust added 25 ns, Java 63, Go 124 and Python 215 with the first version, and 12, 43, 99
and 333 with the last. Each is one noisy run.

## The second crossing

A crossing alone costs Go about 40 ns and Java 15, so no tuning of C could bring them under 20. These are ns added to an id, in rounds in turn with
plain ids, on a quiet machine unless they are marked.

| | 1 thread | 3 threads | 1,000 in flight | `watermark` |
| --- | --- | --- | --- | --- |
| Go, through C | 73 | 89 | 83 | 103 |
| Go keeps the floor and the lanes itself (chosen) | 17 | 25 | 22 | 387 |
| Java, through C; busy | 35 to 42 | 76 to 113 | 124 to 127 | 59 |
| Java keeps them, with monitors, and one id beside a `TreeSet`; busy | 28 | 16 | 132 | 459 |
| monitors and a sorted array | 30 | 36 | 41 | |
| an exchange to lock and a plain store to unlock, which also says "empty" (chosen); busy | 22 to 24 | 15 to 47 | 28 to 60 | 66, quiet |
| Python, with methods in Python | 200 | | | |
| Python, with a class in C (chosen) | 26 | | | 74 |

Neither language can cheaply name the thread, and an id may end on another. So the lane is chosen by the id's unique part, which a thread keeps for
a tick of the coarse clock, and `end` goes straight to it. The price is that the rule of the floor now stands in three places, each with the tests of
the race, and that Go's watermark locks 64 lanes. At one watermark a millisecond, that pays from 5,000 ids a second.
I expected the tree to do, since one id in flight is the usual case. With many it gained nothing over C.

Dropped on paper: a cell in C's memory that the language clears to end an id, which needs a second, private ABI and a version against reuse; and a few cells in
the language in front of C's writer, where a program with many ids in flight would cross three times.

Python's figure is flattered: `next_id` still has a method in Python around it, and `begin` has none. What remains is one more call of a built-in, and C's 10 ns.

## The example

- **The count, not the ids.** A merger can't tell a repeat by its id, since a refused event gets a new one. So it
  counts each writer's events, accepts them in one session at a time, and tells the count at each welcome.
- **Silence is a watermark that stands still**, not a quiet socket. That covers a refusing clock and an id never ended too.
- **The merger reads the clock**, or the last writer's acknowledged events would stay in it after that writer died.
- **Sockets are the cost.** 1,000 writers that send each millisecond make a million packets a second. So threads share
  the sockets, and acknowledgements go every 5 ms. On four busy cores 3 million events a second had a p99 lag of 14 ms
  from 100 writers, and 60 ms from 1,000.

The fault test passed with 292,000 events, of which 20,273 were stamped again. Four bugs were planted in the example:

| bug | the test said |
| --- | --- |
| release what is past, and accept any event | late |
| send again what the welcome had counted | twice, reordered |
| drop refused events | missing |
| accept a fenced session's events | a writer exits: the merger has lost count |

## The stream's lag

On a quiet machine, three runs carried 3.0 million events a second from 1,000 writers, with a median lag of 2.9 to 3.0 ms and a p99 of 4.2 to 4.6. The
commit wait was 0.15 ms, so the aim is about 2.2.

**The roofline.** An event is final once the slowest of all writers has ticked after its commit wait, which among 1,000 is a whole tick: 1.15 ms. But events also
waited for a tick to be stamped, in the example and the benchmark alike. That made the least p99 2.15 ms, before any transport.

**The profile.** I suspected the one thread that sorts, and the scan of 1,000 members. They take 16 and 11 µs a pass. A `recv` takes 3.7 µs, so eight readers,
which also acknowledge, always found a full batch, and held its first packet for 240 µs. The merger's lock was busy 36% of the time, in turns of 16 µs,
yet its p99 wait was 250 to 330 µs, all in waking. Spinning first made that 36 to 46.

One run of 2 s each, on a guest whose host was busy at times. Two others, left out here, had medians of 5.6 and 9.0 ms.

| lag in ms | median | p99 |
| --- | --- | --- |
| as before | 3.31 | 9.1 |
| only: spin for the lock | 2.84 | 3.9 |
| only: never block in `epoll_wait` | 3.21 | 4.8 |
| only: stamp events as they come, and tick out of step | 2.95 | 4.3 |
| all three | 2.39 | 3.2 |
| all three, and batches of 16 | 2.33 | 3.1 |
| all three, and 12 readers | 2.06 | 2.7 |

All were kept but the second, whose gain didn't repeat. Then, in the calmest of three rounds, where the vCPUs waited 2 s for the host in all:

| lag in ms | median | p99 | p99 in the other rounds, with waits of 27 and 56 s |
| --- | --- | --- | --- |
| chosen | 1.81 | 3.1 | 3.5, 13 |
| never block in `epoll_wait` | 1.86 | 5.8 | 2.8, 6.2 |
| that, with 18 readers | 1.88 | 3.9 | 8.5, 7.8 |
| readers never sleep | 1.58 | 2.6 | 2.8, 10 |
| nor do the writers | 1.58 | 2.5 | 3.2, 20 |
| and they tick every 0.75 ms | 1.37 | 2.5 | 11, 9.2 |

So even 28 cores that only poll miss the aim, and an example shouldn't keep them busy. A pause of any one thread holds up the whole stream.

The benchmark itself, three runs of each version in turn:

| lag in ms | median | p99 |
| --- | --- | --- |
| before | 2.96, 3.09, 3.48 | 4.25, 4.70, 8.49 |
| after | 1.81, 1.82, 1.89 | 2.67, 2.85, 3.27 |

About 0.4 ms of that gain is the benchmark's own change to stamping events as they come. I blamed the rest of the tail on the guest. But 28 threads that only nap and read
the clock had all run again within 0.26 to 0.43 ms at p99. An event passes three such threads, so that may be much of the miss, but it isn't shown to be all. Not tried:
datagrams with `recvmmsg`, which would spare most of the readers' work, and would need their own resending.
