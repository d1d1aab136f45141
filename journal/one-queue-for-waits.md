# One queue for commit waits

**Problem.** Only a single blocking wait had been timed, and the scenarios waited for 1% of their stamps. Each language had
its own timer for each asynchronous wait, and under a gateway's load each was late or collapsed. Java's also ran on the common
pool, so it took 2 s beside a busy one, and acknowledged out of order.

All figures here are from a 32-vCPU guest that other builds shared, with 15 to 90 threads runnable. Options ran alternately,
for 2 s each. Rates, medians and CPU time are usable. A tail mostly shows the machine, where one lone waiter had a p99 of 0.2 to 5 ms.

| at a half-width of 4 ms | own timers | the queue |
| --- | --- | --- |
| Java, 1 million a second | 179,000 done, median 660 ms | all, 71 µs |
| Java, 10,000 waiters | 444,000 a second, 13 ms | 1.13 million, 94 µs |
| Java 25, 10,000 virtual threads in `waitPast` | 3,900 a second | 435,000 |
| tokio, 10,000 waiters | 681,000, 6.8 ms | 940,000, 2.1 ms (before the tables below) |
| tokio, one waiter | 1,124 µs | 57 |
| asyncio, 850 waiters | 66,000, 4.9 ms | 94,000, 0.41 ms |
| asyncio, one waiter | 2,286 µs | 67 |
| Go, 10,000 waiters | 620,000 on 4.2 cores, p99 91 ms | 680,000 on 2.5 cores, 55 ms |
| Go, one waiter | 11 µs | 48 |

**The roofline.** A wait is 24 bytes that cross from one core to another, one shared counter, and a step through a list: some
tens of nanoseconds, or a tenth of a core at 3 million a second. One read and one timer serve a whole batch. Lateness can't be
below half the gap between batches plus a wake, which takes 25 to 60 µs in this guest. The queue ends at 40 to 50 ns a push,
22 to 57 ns a take, and a median of 25 to 50 µs.

## Keeping the order

| 3 million a second | taker's cores | median, µs |
| --- | --- | --- |
| one heap; 1 thread | 0.69 to 0.74 | 71 to 85 |
| a list for rising times, and the heap for the rest; 1 thread | 0.49 to 0.53 | 11 to 23 |
| the same; 8 threads | 0.64 to 0.74, and twice in four runs it fell over 70 ms behind | 64 to 20,000 |
| sorting each batch first; 8 threads | 0.44 to 0.55 | 43 to 178 |
| merging the lanes (chosen); 8 threads | 0.46 to 0.51 | 37 to 47 |

I had guessed 60 to 100 ns for a heap of 24,000, and would have stopped there. It cost about 70 ns *more* than the list.

Sorting looked finished, until a run under `perf` filled the queue. A sort costs more for each wait the longer the batch is: 78 ns
at 8,192 and 110 to 149 at a million, with the page faults of vectors that were shrunk after every large batch. So a taker that had
been held up got a longer batch each time. With 65 to 98 threads runnable it overflowed in three runs of three. Merging costs 30 to 50 ns at
8,192 and 35 to 57 at a million, and overflowed in none.

**Lanes.** With one lock for all pushes, eight threads made only 2.57 million a second in one run of four, since a holder that is
preempted stops them all. Sixteen lanes kept the rate. Their price is that they are emptied one by one, so the taker could see a
push and miss the one before it. Each push takes a number, and a take releases none whose number it had not seen beforehand. The same
counter breaks ties and enforces the limit.

## Sleeping

One `timerfd` serves a blocking take and an event loop. It has no timer slack, and a lower push sets it directly, so the library needs
no thread.

| one waiter | median, µs |
| --- | --- |
| one sleep | 123 to 139 |
| naps over the last 0.5 ms | 36 to 61 |
| and a spin over the last 30 µs (chosen) | 10 to 14 |
| asyncio, with naps | 77 to 104 |
| asyncio, with the descriptor readable through the last 30 µs too (chosen) | 49 to 59 |

Under load something is always within 30 µs, so the first sleep of a take never spins, and has a floor. With eight threads, no floor
cost the taker 0.57 to 0.78 cores, 25 µs cost 0.44 to 0.55, and 50 µs cost 0.38 to 0.56 with a median of 54 µs or more.

## Cancel, close and fork

A wait for a distant time that is cancelled would hold its room for good, so there is a `cancel`. It notes the tag, and the queue is
swept once half of it is cancelled. A refusing clock releases nothing, so a pushed sentinel can't stop a taker, and there is a `shutdown`.

A forked child shares the timer, and may find any lock held. Copying the waits would also acknowledge each commit twice. So the child
gets an error, by the same wiped page that ids use.

## The languages

**Java** needed only a map from tags to futures, and one thread. I took its tail for the first touch of a growing heap, but a small heap that was
touched beforehand gave a p99 of 226 and 1,018 µs, beside 305 and 301. So nothing was changed.

**Rust** began with one locked `HashMap`, which a future also locked to learn its result.

| 10,000 waiters | a second | median |
| --- | --- | --- |
| one `HashMap` | 670,000 to 970,000 | 1.0 to 5.2 ms |
| a slab, and a woken future reads the clock in place of the table | 1.01 to 1.06 million | 0.8 to 1.1 ms |
| a slab for each thread (chosen) | 1.18 to 1.19 million | 0.19 to 0.23 ms |

Freed places were reused newest first, which soon shuffled them, so that each was a cache miss for both threads. Reusing the oldest took
the median from 211 to 230 µs down to 129 to 144, and p99 from 1.1 to 1.4 ms down to 0.8, in three pairs. On an idle machine p99 is now 0.20 to 0.45 ms, where it was 0.37 to 1.08.

That read also removed every error state: the thread only wakes, and the future finds the error itself.

A lone waiter was late by 45 µs on the busy machine and by 140 to 165 on an idle one, where the runtime's thread sleeps on a halted vCPU.
Waking the task once, 250 µs early, gained nothing there (118 to 152), because the vCPU halts again. So a clock's only wait is woken 150 µs
early and yields until it is past: 9 to 12 µs, and 15 to 44 on tokio. It must be the only one, or a task that was woken early could overtake another.

**Go** is where the queue gained least at first ([the second try](#go-again) is below). Its old wait used the runtime's timers, which are spread over all
processors. One goroutine that wakes all the others is a serial step, with cache misses on each channel and stack.

| 10,000 waiters | a second |
| --- | --- |
| a channel and a map entry for each goroutine | 320,000 to 510,000 |
| goroutines with close times share one; the latest group is joined without a lock | 440,000 to 620,000 |
| groups found by their time, with no lock | 580,000 to 660,000 |
| another goroutine wakes each large group | 640,000 to 910,000 |
| eight sets of groups, to spread the channel's lock (dropped) | 730,000 to 810,000, beside 830,000 to 910,000 |
| one group for each step, not two, when the step before has one (chosen) | 720,000 to 850,000, beside 480,000 to 650,000 |

The second row failed by a convoy: goroutines that had slept on the lock came with times too old for the latest group, and each made its
own. A `Gosched` after each batch took a lone waiter from 163 to 179 µs down to about 70, because the woken goroutine otherwise waits to be stolen from a
thread that is back in C. What remained seemed the runtime's: a collection scanned 10,000 stacks for 10 to 25 ms, twice a second.

**Python.** A task for each event at 100,000 a second collapsed, and would with no wait at all: asyncio takes 8.9 µs for a new task, and
3.2 to resume one. With the wait those are 9.1 and 4.6.

## Go again

Its p99 was 4 to 7 ms, against an aim of 0.5. Blaming the runtime was wrong twice over. A third of the profile was threads that spun or
slept on the lock of the one channel that they all joined. And the collections were ours: a group and its channel for each 33 µs make 4 MB a second.

| 10,000 waiters, on the shared machine | cores | collections | p99, ms |
| --- | --- | --- | --- |
| as before | 7.1 | 4 | 5.1, 5.9 |
| the same with `GOGC=off` | 7.3, 6.2 | 0 | 2.9, 3.9 |
| at a busier time: as before | 4.1, 5.6 | 4 | 10.9, 10.4 |
| a channel for each goroutine, in a list without a lock | 4.0, 3.1 | 2 | 6.4, 8.6 |
| groups for each processor, whose channels are used again (chosen) | 3.4, 2.5 | 1 | 3.7, 5.0 |

A channel that is closed can't be used again, so a group's now gets one empty value for each member. A group's tag is its time, so a tag
that is taken late can release nobody early, and needs no count of uses. A test of allocations found one more: cgo allocates to check a pointer to a C struct, at each take.

**An idle machine was worse than a busy one.** There the new code still had a p99 of 3.9 to 4.9 ms, on only two cores, and at a million a second its median had risen from 127 µs to 212.
The threads had run for 5.2 s and waited 3.1 s for a CPU, with 30 CPUs idle. Linux 6.18 in this guest wakes a thread on its waker's CPU, where it waits out a time slice. The runtime counts it as looking for
work meanwhile, and so wakes no other.

| p99 in ms, on idle machines | 10,000 waiters | a million a second |
| --- | --- | --- |
| groups for each processor | 3.9, 4.9, 3.9 | 2.5, 3.5, 2.1 |
| no `Gosched` after a batch | 3.2, 3.2 | 3.2, 3.2 |
| the taker wakes every group itself | 3.6, 4.1 | 3.9, 3.0 |
| steps of 66 µs | 3.6, 4.0 | 2.6, 2.9 |
| the taker locked to its thread | 3.0 | 2.3 |
| three goroutines that poll, and never sleep | 3.6 | 1.3, on 7.2 cores |
| four of them, with `GOMAXPROCS=4` | 0.12, on 4 cores | |
| `GOMAXPROCS` of 2, 3, 4 and 8 | 0.42, 0.37, 1.4, 3.4 | with 4 it falls behind; 0.8 with 8 |
| `sched_yield` by the taker | 0.9; on a slower machine 3.2, 2.8 | 1.9; there 3.7, 3.4 |
| there, by each goroutine that makes a group | 0.8, 1.1 | 2.0, 1.7 |
| there, by each that has woken a large group (chosen) | 1.0, 0.9 | 1.3, 1.7 |

The chosen yield never runs for a lone waiter, whose median the other two together took from 64 µs to 117. On the busy machine it neither clearly helped nor hurt: it won three pairs of seven.
Runs on a quicker machine then gave 0.44 to 0.59 ms and 0.60 to 0.64. The runtime alone, with one goroutine that wakes 10,000 others a million times
a second, had a p99 of 0.29. Polling reaches the aim, but a library shouldn't keep four cores busy.

| p99 in µs, four runs each, in turn | 10,000 waiters | a million a second |
| --- | --- | --- |
| with that yield | 406 to 754 | 455 to 690 |
| steps of 16 µs (chosen) | 370 to 487 | 495 to 646 |
| every group of two or more is woken by another goroutine | 416 to 579 | 611 to 745 |
| the taker yields too | 431 to 487 | 922 to 1,155 |
| a yield after every 16 wakes | 443 to 572 | 546 to 607 |
| `GOMAXPROCS=8` | 329 to 399 | 314 to 372 |

The shorter step took 8 to 33 µs off the median, but its better p99 didn't hold in the final runs: 517 to 650, and 583 to 1,069.
Holding the waiters to three CPUs gave 287 to 416 in four runs, but 665 and 2,136 in two, so the manual doesn't advise it.
So Go met its aim with `GOMAXPROCS=8`, and still missed it with 32, until [the third try](#go-a-third-time).

**A fault that this found.** Rounding took a test's distant time to the highest that there is, and the test hung. The queue used that value for
"no timer is set", so such a push set none, and a take that slept never met the clock's error. A push now stays one below it.

## Go, a third time

All earlier tries moved the woken goroutines about. But the taker's `Gosched` puts the taker itself behind them, so each stall of that one thread
made every later wait late. That was a guess from reading, and what helped fits it. Options ran in turn on two idle machines with 32 CPUs, for 1 or 2 s each.

| p99 in µs | a million a second | 10,000 waiters |
| --- | --- | --- |
| as before | 510, 525, 526, 572, 1,321, 1,436 | 368, 411, 426, 492, 536, 1,709 |
| no yield at all | 2,830, 2,838 | 3,316, 3,960 |
| four lanes, for larger groups | 556, 698 | 425, 452 |
| the taker yields its CPU after a batch of three or more | 1,041, 1,849 | 406, 637 |
| a new waiter takes a batch if none was taken for 60 µs | 349, 1,089 | 432, 2,198 |
| both of those | 305, 316, 321, 336, 377, 468 | 388, 413, 430, 519, 520, 531 |
| two takers | 337, 366, 396, 406, 469, 517 | 362, 414, 448, 451, 452, 503 |
| two takers that yield so (chosen) | 315, 323, 348, 681 | 322, 341, 389, 592 |

Waiters that help are as good, but put a lock and a clock read into every wait. In three runs in turn with 0.4.0, the chosen one had 370 to 413 against
705 to 1,193, and 348 to 453 against 416 to 595. It costs 0.3 to 1.2 cores more under those loads. A lone waiter's median was 27 to 55 µs, against 34 to 47.

Two takers may both get one error, and the slower would then fail waits that began after the first had reported it. So an error
is dropped if another has ended the waits since its take began.
