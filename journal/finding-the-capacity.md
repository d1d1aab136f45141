# How a server finds its capacity

## The problem

One kind of machine queued from 10,000 requests a second on one day, and from 21,000 on another. The pacer went by delay alone, so behind a limit that
only drops it named no pace, and hosts' packets crowded out the servers' own.

## The design

Two things are kept apart. The count of hosts is quick, and needs no queue: the waits that they report sum to it. The capacity is slow, and is what got through when hosts last saw trouble.
With real processes behind a limit of 1,000 packets a second there were no takeovers in 30 s. The quiet sites had 4.5 ms, and the crowded one 5.1 (one run, on a busy machine).

## What got through

Simulated servers that carry 12,500 requests a second, after 25,000 hosts have started:

| estimate | found |
| --- | --- |
| the peak of arrivals, less the trial's loss | 250 to 17,500. Requests crowd replies out of the queue, and a trial mixes overload with calm |
| the same, by the worst loss of a run of trials | 7,900 to 8,200 |
| the best 100 ms, each less the losses reported of that moment | 11,900 to 12,700 |

A report is a period old when it comes, so it carries its age. Raising the estimate as late reports come in, and not only at a trial's end, was part of
what took a busy LAN's headline from 1.4 ms to 1.0. Before that, the first hosts were sent away for 2.5 s where 0.9 would do.

## Wrong guesses

- **"Half is the right share."** When one of three servers dies, probes and early rounds come on top of its hosts. 45% cost a cloud about 0.05 ms. It was not tried alone on the LAN.
- **"A round trip half again as long is a queue."** Recorded machines vary by that much at any load. Servers settled on 1,900 requests a second, and a site had 3.4 to 4.0 ms against 3.0.
  It now takes twice the usual, and three bad trials or real loss to be believed for long.
- **"If a lower mean rate does no better, it is the path."** The tail of a rush has a low mean and full queues, so servers forgot a true finding. The peak must fall too.
- **"A request that expired tells nothing."** A thread whose every request expired counted no hosts, named no pace, and was swamped again as soon as it drained. 3,000 cold hosts took
  over 17 s, and 6 to 8 once each such request counted as a poll's wait.
- **"The count should rise faster than it falls."** With 200 hosts, noise then put it 4% too high. Only a rise beyond the noise is quick now.

## What is left

- A restarted server knows nothing until it is congested. Its hosts go by the others' pace, but not if all but one have restarted.
- Behind a limit that only drops, the estimate grows until 5% are lost, about every two minutes.
- The count overshoots in a rush, so the first seconds after one are the widest.
- [Separate machines](the-schedule-on-machines.md#two-faults-of-the-capacity) later showed two faults that the simulator could not.
