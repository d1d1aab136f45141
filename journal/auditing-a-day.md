# Auditing a day

An exchange's day is 70 billion events. `order --by seq` sorted them all, at 2.7 million a second and 80 bytes of temporary file each: 7 hours and 5.6 TB.
One `--pair` took an hour. And a right ledger got "0 proved", as did one that was reversed within each 7 ms.

## The promises

1. Regular files that are each in the order of `seq` need no temporary file, and no memory that grows with their length.
2. Any input gets the verdict, counts and examples that sorting gives, with any threads and memory.
3. Bad input is refused with its file, line and cause.
4. Two events that truly were further apart than the resolution came in the claimed order. In one scope, the spans prove that for no lesser number.
5. In one scope, joined parts give the verdict and the resolution of the whole.
6. `--pairs` answers each pair as `--pair` does.

## The roofline

One core copies 3.9 GB/s out of the page cache, which is 15 ns for a row of 58 bytes. A merge moves about 300 bytes an event through memory, so an assumed
50 GB/s would allow 170 million a second. A disk of 3 GB/s allows 50 million. The aim of 25 million on 32 cores leaves 1,280 ns of CPU an event, but only 40 ns in all serial
stages together. The old code used 700 ns of CPU, so the trouble was its serial stages: reading under one lock, the sort's last merge, and judging.

| stage | now | what is still serial |
| --- | --- | --- |
| reading | Threads read chunks of one file at once, and guess that a chunk's first line break ends a record. | The guess is checked on one record. If it fails, the chunk is scanned for quotes in turn, so one file with a quoted line break in most rows scales less well. So does a pipe. |
| merging | Rounds of a million events are cut into slices by `seq`, and each is sorted by radix. | Planning: a step for each chunk, and a sample for each 1,024 events. |
| judging | A slice's extremes are found first, and joined to those before it. Then it is judged. | One copy of the extremes for each slice. |

Two designs were dropped on paper. A heap over 2,000 files takes 11 comparisons an event on one thread, which is the whole serial budget.
Giving each thread a range of `seq`, found by bisecting the files, needs a buffer for each file on each thread, and can't find a record's start among quoted line breaks.

## What each change gained

20 million events in 2,000 files, on 4 cores of a busy machine, three runs of each in turn:

| | CPU ns an event | seconds |
| --- | --- | --- |
| sorting | 691 to 736 | 6.7 to 7.1 |
| merging | 442 to 476 | 2.4 to 2.7 |
| and prefetching the stamps of a sorted slice | 419 to 438 | 2.3 to 2.5 |
| and reading eight digits at a time | 381 to 402 | 2.2 to 2.6 |

That is far above the copy's 15 ns. About half is the general parser. A second parser for plain rows would cut that, but the aim doesn't need it, and 32 cores should
already outrun a disk.

## A billion events on 32 cores

The first such run was ended after 330 s with its output lost. The suspects were the generator, the guest's memory, and the merge. All were innocent: the generator
wrote its 61 GB in under 30 s, and `--by seq` took 24 s. But `--by file` read 0.9 GB a second, which is 15 million events, and kept only 4 cores busy. Nobody had
seen that, because it had only ever run on 4.

Each block takes two short steps in turn, and a thread whose turn came had to be woken for it. So all queued behind the scheduler, which in this guest
[often wakes a thread on a busy CPU](one-queue-for-waits.md#go-again). Now the thread that frees a step also makes it. On 100 million events, with a busy host, `--by file` then
did 28 to 30 million a second in 2,000 files, and 68 to 71 in one. On the billion, with a calm host, it did 85, and `--by seq`, which takes the same turns, 55.
The whole benchmark now takes 210 s. Old and new ran on different guests, and not in turn.

`--by seq` meets at a barrier twice a round, so a stalled vCPU stops all. Of three runs before that change, two went at 39 and 41 million a second, and one, while the host was busy, at 18.

## What went wrong

- A table of all blocks, kept for naming lines, would have grown by gigabytes in a day. A stamp now carries its file, line and offset. That costs sorting 96 bytes a record in place of 88.
- A file is read ahead by the rate at which its numbers last rose. A host that logs in bursts fools that, and its events would pile up. So the merge drops what it read too early, and reads it again.
- The first version ranked a file that had shown no number at the lowest 64-bit integer. A ledger that began at that very number was read and dropped for ever. The test against brute force found it.
- Looking ahead to choose `--by` passed over a record that was too long, and named a later file's error first. Comparing with the sorting program on random ledgers found it.

Otherwise the two programs gave the same output and exit code in those runs. One difference is known: if a ledger has two events
with one `seq` and also a bad line further on, the merge names the two events, where sorting named the line.

## The resolution

"Apart" could mean the distance between the spans' midpoints. Then the right ledger and the reversed one both get the width of a span, and nothing is gained.
So it means true time: a claim can be wrong by at most the first event's latest edge less the second's earliest. The greatest such difference needs only the extremes that
judging already keeps, and those same extremes are all that an hour must hand on to be joined.

Counts of claims can't be joined, since an hour's first events would have to be judged again. Nor can hours whose ranges of `seq` overlap, which are refused.
