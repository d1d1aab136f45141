# The new pacing on separate machines

## The questions

Since 0.6.0, [the pacing](keeping-the-capacity.md), [the sharing of a capacity](crowds-after-review.md#a-restarted-server) and [the choice of a site](the-health-of-a-site.md) were rebuilt in the simulator alone.
It has misled us on pacing three times, and one machine has no queue ahead of its servers.

1. In turn with 0.6.0, how wide are 5,000 hosts a server through a lost site, and 400 a server? Which capacity do servers find, and do they keep it? That takes the 29 machines of `bench/machines/slice.toml`, or a core-hour a minute.
2. If the aim of 2.7 ms is missed, is that the budget, the mark or the retries? The same 29.
3. At the whole target, do the cold crowd and the faults still bring needless elections, and send hosts away from sound sites? No slice has the steerer's load, the long links and the crowd together. It runs once.

The whole target takes 832 cores for about eight minutes, so we expected 110 core-hours, and that is what it took. The 29 machines took 69, in five sets.
[The manual](../docs/performance/machines.md) has the final figures. Those here are in ms, at 5,000 hosts a server unless stated. *The headline* is the p99.9 of reads in the worst second.

The machines were far more starved than on earlier days. In nearly every run some server, and some machine of hosts, lost 30 to 60% of its time to the hypervisor. 0.6.0 had headlines of 5.5 to 12.1, where it once had 3.2 to 4.8.

## The first runs

| in turn | headline | median machine's widest host, when calm | thousand requests a second, when calm |
| --- | --- | --- | --- |
| the pacing as the simulator left it | 6.93, 7.90 | 3.09, 4.07 | 107, 121 |
| 0.6.0 | 6.68, 5.52 | 2.34, 2.72 | 59, 45 |

So the simulator had misled us a fourth time, in two ways. Servers took over 30 s to keep a capacity. And the headline was that of the one or two most starved machines, whose hosts hardly ever retried.

## The capacity

The simulator's interface has no queue until it is nearly full, and then overflows. A tunnel's round trip grows smoothly, and it loses nothing. One reply thread saw a lower quartile of 1.5 ms at 11,000 requests a second, 2.3 at 17,000 and 4 at 25,000.
We printed every trial of every thread, and found three faults.

| what the trace showed | the rule now |
| --- | --- |
| While a cut was on trial and the load came back, the server learnt the loaded round trips as usual. Its limit for trouble went from 3.0 to 5.3 in 6 s | Until a cut is kept, longer round trips are learnt as slowly as without one |
| Cuts were taken back although the load had not fallen. A stall empties one moment and fills the next, so the latest exchanges seemed to have met the least load. And the next moment's burst was the load that they were compared with | A load is the mean of three moments, and is compared with the mean of the trial that found trouble |
| Each trial that was just within the excuse raised it. One server's limit went from 23 to 60 | An excuse never outgrows what the experiment showed |

A unit test fails without each of these. **The machines could not tell us what they gain.** With all three, the median machine's widest host had 3.13 and 2.63 when calm; without them, in turn, 2.77 and 2.61.
What decided more was whether a server happened to keep its first cut. In the nine later runs at this size, calm hosts sent 26,000 to 62,000 requests a second.

| tried | outcome |
| --- | --- |
| Learning no round trip at all while a cut is on trial | With 400 hosts a server, a path that only wandered got its third strike, and a pace of 0.5 s |
| Asking that an eighth of a trial's exchanges be quiet | Cuts were still taken back at full load, since the burst was the measure |
| Keeping a cut at the second strike, if that comes at once with the load | It kept one cut earlier, and we could not show that it is safe on a wandering path. Left out |
| A budget of 22%, for 36% | One run, with a median host of 2.6 beside 1.9 and 3.0. It tells nothing |

## The retries

A host keeps its best edges, so one on a starved machine narrows by trying often. Two rules stopped it. It counted its waits for the processor as a queue ahead of the server. And a run of retries doubled its gaps.

Whole runs differ too much, and groups of machines differ in how starved they are. We first gave four rules to a quarter each of every machine's hosts. That flatters a greedy rule, since the other hosts leave it the processor.
So all hosts then changed rules every 12 s by their wall clocks, and we counted the last 6 s. Each row is the mean of six such spells, from two runs with different orders.

| rule for paced hosts | p99.9 | its range | median machine's widest host |
| --- | --- | --- | --- |
| as it was | 4.21 | 2.95 to 4.59 | 2.19 |
| and a late reply is made up for within the round, which the simulator chose | 4.46 | 3.38 to 5.11 | 2.20 |
| that, and no waits for the processor | 3.47 | 2.12 to 4.58 | 2.14 |
| **those, and no doubling** | **3.11** | 2.79 to 3.29 | 2.30 |
| no waits, and a third of the rest after a long round trip, but with doubling | 3.80 | 2.75 to 4.58 | 2.30 |
| all of them | 3.04 | 2.64 to 3.78 | 2.39 |

All rules sent the same requests in all, since the pace makes up for retries. An earlier pair of runs agreed: 5.4 to 6.3 as it was, 4.3 to 5.0 with no waits, and 3.7 to 4.7 with all.
The shorter rest gained nothing more, and cost the simulator's small servers 0.05 to 0.1, so we left it out. A first retry after a sixteenth of a period gained nothing either.

**What bounds the retries now.** The mark is the median hop of all rounds, so at most half of them end above it, whoever sends them. A host whose rounds don't move the mark keeps the doubling.
When the jitter of all 200 hosts of a unit test rises a hundredfold at once, they send 1.8 to 1.9 times their usual requests for 3 s. With the doubling it was 1.7 to 1.8.

**The cost.** Hosts on sound machines are about 0.1 wider. A starved machine's 750 agents send 10 requests a second each, where they sent 4. On the worst set of machines the lab's own readers then fell seconds behind, and the p99 of commit wait was 0.5 to 0.7 s.
That was so in all spells, so we can't say how much the rules added. In the final runs it was 14 to 51 ms, against 0.6.0's 22 to 65. A real host has one agent. Unpaced hosts still count their waits, though leaving those out gained about 0.4.

## A mark for guests

The headline then came after the loss of the site: 3.7 to 3.9, against 2.1 to 2.4 before it. Servers without hosts of their own had no mark. So their guests all retried alike, and the starved ones had the doubling.

| option | outcome |
| --- | --- |
| Go by the home site's last mark | A third fewer requests, and 0.2 wider beside sound servers |
| No doubling for guests | Up to 0.25 narrower on starved machines, but nothing bounds it. Rejected |
| Servers keep a second mark, from their guests' hops less the way there | Built, and [later taken out](#the-guests-mark-goes) |

In seven spells each, the p99.9 was 4.98 with that mark and 6.44 without, at a pace of 1.6 s. In a run where the home site had left a short pace, and the other servers were full, it was 4.47 and 4.29. Guests sent about 13% fewer requests in both.

**The simulator disagrees, and we went by the machines.** These are its headlines on seeds that we had not used. The builds also differ by other changes of the same hour, so small differences tell little.

| | limit | without this entry's rules | the capacity's | and the retries | and the guests' mark |
| --- | --- | --- | --- | --- | --- |
| `lost-site-of-small-servers`, seeds 101 and 102 | 3.6 | 3.60, 3.61 | 3.58, 3.59 | 3.60, 3.59 | **3.67, 3.64** |
| `packed-small-servers`, seed 101 | 4.8 | 4.52 | 4.70 | 4.73 | **4.83** |

The slices `guests` and `three-servers-lost` hold their limits with all rules. A guess at the cost: far guests are the widest there, and nearly all of them used to retry, where now half do. A lower quantile for guests was not tried.

A guest of a 0.6.0 server takes that site's own mark for this one, and doesn't move it. The mark is then generous, but only the pace bounds such a guest's retries.

## The whole

One run, of commit f6e1f56d with the guests' mark. It began 20 s late, so the hosts started with the servers, 55 s before the story.

- **The cluster had no needless election.** Slough's own steerer changed once with no fault, 30 s after the start. New Jersey's moved a second after three other servers of its site died. We traced neither.
- **At most 0.55% of all hosts were away from a sound site,** where it had been 7%. But that was 5.6% of Inzai's and 4.3% of Osaka's. Each of those had two servers that lost 30 to 45% of their time.
- **The worst site had 11.6, and the aim of 5 is missed.** Without the 27 machines that lost over 15%, the sites had 4.4 to 6.7. So starved hosts are not all of it. In calm seconds those sites had 2.2 to 6.0.
- Half of the machines had all their hosts reading within 13 s, and all but two within 33 s. Those two took 56 and 97 s, and lost 61 and 37% of their time. We can't tell how much of that was starting the processes.

`report.py` gives widths only for the seconds that all records share, and here those were seven. The two late machines, and seven more whose readers fell behind, had cut the rest.
So we judged each phase from the 151 to 159 records that cover it. Order is checked over the whole of every record. The report should do this by itself.

## What is left

- Servers learn no capacity from guests, so a site without hosts can be filled by them. One run had 110,000 requests a second on six such servers.
- With 400 hosts a server, starved servers still name paces of 0.35 to 1 s. 0.6.0's were longer. Four traced runs, with and without the three rules, did not show it again.
- Guests that draw a site with starved servers stay there.
- A mild queue is kept at once only if over 1% of a rush's requests happen to be lost. Otherwise it takes three strikes, and 10 to 30 s.

## The next questions

[The guests' mark](#a-mark-for-guests) gained in one of two runs here, and costs two simulated benchmarks their limits. One machine has no starved hosts and no queue ahead of its servers, so the 29 are asked again:

1. Is the mark worth keeping, or a simpler form of it? The rules take turns within a run.
2. In turn with 0.6.0, how wide is the code that is to be released, with 5,000 and with 400 hosts a server?

Both took one set of machines, and 39 core-hours. No read was out of order.

## The guests' mark goes

15,000 hosts lost their site, and were guests of six servers that have no hosts of their own. The rule changed every 10 s, and we counted the last 6 s. Each cell is the mean of four spells, for two runs with different orders.

| rule | p99.9 | the median machine's widest host | median host | thousand requests a second |
| --- | --- | --- | --- | --- |
| [a second mark, for guests](pacing-on-machines.guests-mark.patch) | 3.76, 3.28 | 2.32, 2.53 | 1.69, 1.90 | 64, 39 |
| [one mark, which guests move too](pacing-on-machines.one-mark.patch) | 3.75, 3.31 | 2.16, 2.70 | 1.62, 1.92 | 65, 41 |
| **no mark for guests** | 3.25, 3.90 | 1.88, 2.19 | 1.40, 1.62 | 69, 39 |

So the tail again went one way in one run, and the other way in the other. Over all spells it is 3.52 with the mark and 3.58 without. The median guest was 0.3 narrower without it in both runs, and the simulator's headline is lower too.
We took the mark out. [The simulator's side](the-last-limits.md#guests) has the cause.

## In turn with 0.6.0

[The manual](../docs/performance/machines.md#one-crowded-site) has the figures, for a build with the pacing of 4e8cf64e. With 5,000 hosts a server, its worst second was 0.80 to 0.92 of 0.6.0's, and both the aim of 2.7 ms and that of 0.7 are missed.
It is narrower until the site is lost. Afterwards it was narrower in two runs of three.

An earlier build, which differed in how the mark rises and how early guests come, had 7.34, 5.54 and 6.26, in turn with 8.16, 7.13 and 8.29. The machines can't tell the two builds apart, so they measured none of [the last rules](the-last-limits.md) by itself.

With 400 hosts a server, the widths are about level with 0.6.0's, but **more hosts leave their sound site:** up to 30%, 9% and 6% of them, against under 1%. We did not trace that.
The whole target did not run again, since none of the changes bears on starved machines.
