# Judging three million reads a second exactly

## The problem

Order is a claim about every pair of reads, and a minute of the main workload has 180 million. The
reads come from several threads, any of which may be descheduled in the middle of a call. A check
that samples could miss the one wrong read, and one that is inexact either cries wolf or excuses too much.

## Options

| design | what became of it |
| --- | --- |
| Log every read, and sort afterwards | Not built: 40 bytes a read is 7 GB a minute, and a simulated day has no end |
| One shared atomic with the highest lower bound so far | Not built: it judges by when a read was recorded, so it misses pairs, and all threads write one cache line |
| Buckets of a microsecond | Not built: blind inside a bucket |
| **A staircase, merged at a watermark** | Chosen |

Read B is wrong exactly if its upper bound is below the highest lower bound of the reads that ended
before it began. Only reads that set a new highest matter, and they form a staircase. Each thread hands
in batches with a promise that none of its later reads begins before some time. Up to the least such
time the staircase is final, so the reads are checked against it and dropped. A stalled thread only
makes the others' reads wait. A test compares this with all pairs, on 500 random histories full of ties.
On a quiet machine [its rate](../docs/performance/simulator.md#the-judge) was the same from 1, 4 or 8 threads, since the merge runs under one lock.
That is six times the need, so the lock stayed.

## Three rules that needed care

- **Epochs.** "No older frame commits after a newer one" can't be judged by when steerers announce
  commits: a paused one learns late of a commit that was in time. So the judge uses when the frame was
  proposed.
- **Growth.** Comparing each read with the one before forgives anything slower than the slack per read:
  with 2 µs of slack and a read every 100 µs, 20,000 ppm. Each host keeps instead the one read from which
  the bound allows the least. The test catches 354 ppm against a bound of 350.
- **A host whose clocks all jump** gives wrong reads until it syncs. Left in, one high lower bound would
  blame every sound read after it; left out, the exposure would go unmeasured. Such reads are judged
  against the others in both directions, and raise no staircase.

## Order is too weak for a simulator

Two spans a second apart keep order even if one is 900 ms wrong. The simulator knows real time, so it
also requires that one cluster time within the rate limits passes through all spans, which takes two
running bounds. In 150 seeds each, twelve planted bugs showed there first, and only one (a new era
begun at once) as a violation of order. Every wrong span that the swarm
found in the product was found this way.

## Wrong guesses

- Membership changes were looked for only at the end of a run, as on real processes. The swarm undoes
  every fault, which hid all but the last change. The simulator now looks at every commit.
- The rate check first took in every server's span throughout. It then failed on errors of a few
  microseconds that a wild server passed to its peers, which no peer can see. Leaving servers out for 2 s
  after such a fault was not enough, nor was starting their check afresh then: a link keeps its best
  old message for longer. They now leave it for the rest of the run. Hosts' spans stayed in, and showed that those errors did reach them.

## A false disorder

One run with scopes reported a read out of order among 477 million, and its message was lost. Six reruns on a quiet machine were
clean. We suspected `spanclock_read_all`, which takes one reading of the counter for three slots. On busy virtual machines, 94
smaller runs gave 25 such reports in 5.2 billion reads, each run's first in a site's or a region's scope. In all 19 of those messages the
"earlier" read had ended *after* the "later" one began.

One call gives three spans, which are recorded one by one. The first moved its thread's watermark to the call's end. If a batch
ended there, and the thread had been held up during the call, the other two arrived behind the watermark. The watermark now moves
to the call's beginning. 96 more runs on such machines had no report in 4.9 billion reads.
