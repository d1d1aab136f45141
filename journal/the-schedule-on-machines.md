# The schedule on separate machines

## The questions

[The schedule](one-schedule.md) and [the search for a capacity](finding-the-capacity.md) were tuned in the simulator. One machine can't test them: its
loopback has no queue ahead of a server, and its servers share their processors with 15,000 agents.

1. At 400 and 5,000 hosts a server, how do they compare with 0.4.0, in steady running and through a lost site? Why is the tail twice the median?
   That takes 29 machines with two cores: nine servers, and twenty for the hosts of one site.
2. An allowance for each paced host ends the simulator's storms. Does it cost the widest hosts their retries on real machines? The same 29.
3. Do the final rules meet the aims, in turn with 0.4.0? The same 29.
4. Do 96 servers and 250,000 agents on three continents hold through the steerer's death, a lost site and a cut-off one, in every scope? No slice has the
   steerer's load, the long links and the cold crowd together. A machine with two cores was 30% busy with 750 hosts, so 160 with four carry them at twice
   the request rate. With the servers that is 832 cores, or 14 core-hours a minute. A rehearsal has one site at full size, and three servers in each other.

[The manual](../docs/performance/machines.md) has the answers to the last two. All of it took 168 core-hours, of which the whole fleet took 108.
Figures here are in ms, at 5,000 hosts a server.

## The first run

| one run each, in turn | calm p99.9 | site lost | thousand requests a second: calm | site lost |
| --- | --- | --- | --- | --- |
| the schedule as the simulator left it | 5.23 | 4.08 | 48 | 194 |
| 0.4.0 | 3.87 | 6.70 | 41 | 200 |

So the storm was still there, and steady running was no better.

## The tail

`spanclock-lab machine --survey` splits each machine's median and widest half-width into parts. Around the steerer's death, in that first run:

| | the server's own | hop | drift since |
| --- | --- | --- | --- |
| median host | 0.41 | 1.14 | 0.21 |
| widest host | 0.36 | 3.54 | 0.41 |

Reply threads were about 20% busy, and kernel stamps leave out both their queue and the agent's waking. The delay is ahead of the stamps. Plain exchanges from a quiet machine to a crowded server took 2.3 ms
at the median, 4.4 to 5.9 at p90 and 9 to 20 at p99. To an idle server they took 1.3, 1.8 and 2 to 4.

A host keeps its best edges, so it gets that wide only by several bad rounds in a row. And we made it wait longest after a bad one: 48 times its *last* round trip, to spare a queue.
In the simulator a late reply always meant a queue. Here it mostly means that a hypervisor took the processor away.

Whole runs differ more from minute to minute than rules do. So each rule ran on five of the twenty machines, at the same time and against the same servers.
The figure is how far a machine's widest host is above its median one, for the group's median machine:

| rule | excess | the old rule, beside it |
| --- | --- | --- |
| **wait by the usual round trip** (four runs, with the groups rotated) | 0.33, 0.68, 0.54, 0.98 | 0.73, 1.13, 1.09, 1.14 |
| by a quarter of the round's longest (the same runs) | 0.35, 0.75, 0.58, 0.83 | the same |
| by that, or the round's shortest if longer (the same runs) | 0.37, 0.97, 0.73, 0.89 | the same |
| count no waits for the processor | 1.01 | 0.85 |
| a narrow host comes up to a period late, as under [the aim](the-aim.md) | 0.80, with 13% fewer requests | 0.85 |
| a new pair of servers in each round | 1.75 | 1.58 |
| an old edge gives way after 10 s, not 2 | 1.12. Not taken, since it would prolong wrong reads after a slip | 1.58 |

The last four ran once each, without rotation. Retries as soon as a 32nd of a period gained about 0.1 more than the first row, and were left out.
Fixed budgets of 8,000, 14,000 and 22,000 requests a second for a server had a p99.9 of 4.39, 2.72 to 5.06, and 4.19, which tells nothing.

**We kept the timetable for steady running.** In three pairs of final runs, the median machine's widest host had 2.59, 2.21 and 2.09 when calm, against 0.4.0's 2.95, 2.40 and 2.26.
It sends 1.5 to 1.8 times the requests for that. The headline can't tell them apart, since it follows whichever machine is starved.

## An allowance in place of the brake

Without the wait by the last round trip, 60,000 simulated hosts started at 42 ms. Their requests kept the servers' own frames from getting through, until the hosts' hold on a first span ran out.
The old wait didn't prevent that either, once hosts asked more servers that wanted their time.

| tried, two seeds each | outcome |
| --- | --- |
| four other measures of the last round trip | 27 to 43 ms at the start |
| more scatter, since the load came in waves 2.5 s apart | over 40 in seven runs of eight. A wrong guess: the waves were not the cause |
| a mark that falls more slowly | 5 to 42 |
| every paced request is paid for, at three a pace | 4.9 to 5.2 through the whole run |

That replaced the limit on early rounds under a rising pace, and the doubled wait under a pace. But on the machines it brought the tail back:

| requests a pace, and paces saved | excess when calm, in two runs |
| --- | --- |
| 3, 4 | 1.26, 0.89 |
| 3, 12 | 1.07, 0.85 |
| 4, 8 | 0.72, 0.49 |
| no limit | 0.56, 0.43 |

A server makes up for early rounds by a longer pace, and loses control only when that reaches the longest silence. So a host may take what a longer pace could still make up for, and three in any case.
Charging a host that is vetting seeds took a reboot of 60,000 hosts from 6.9 s to 11.5. Letting hosts without time spend savings brought the 42 ms back.

| simulated headline | before | with the final rule | limit |
| --- | --- | --- | --- |
| 5,000 hosts a small server | 4.60, 4.65, 5.60 | 4.51, 4.59, 5.21 | 4.8 |
| 2,080, and a site is lost | 3.38 to 3.50 | **3.60, 3.64** | 3.6 |
| its busiest second, over the mean | 1.65 | 1.53, 1.52 | 1.5 |
| a LAN with 2,080 | 1.09, 1.19, 1.22 | 0.98, **1.35** | 1.2 |

So it costs about 0.1 ms through a simulated lost site. The LAN's 1.35 is in its first second, while the count of hosts overshoots.

## The storm

Servers learn their capacity only from their own site's hosts, since a guest's long path is no queue. Idle servers therefore paced nobody. In the simulator every site had had hosts.
A host that is away now keeps to the last pace of its own site. That leaves idle servers' room unused.

Unpaced guests also tripled their requests on a jittery path. They held another site's luckiest offer against their own site's usual one, and so kept changing between equals.
And a probe of the dead site counted as part of the round, which then needed a second answer. Mending both took 1,500 simulated guests from 45,000 requests a second to 15,000. We didn't measure them apart, but a test fails without either.

A paced host now tries a silent site with one request. With 60,000 simulated hosts the busiest second went from 117,000 requests to 109,000, beside another change.

## Two faults of the capacity

- The simulator has one timetable for a server, and the daemon one for each thread. Two threads behind one tunnel named paces as far apart as 0.3 and 1.3 s. All now name the longest.
- A server forgot a bad trial within about 5 s, along with the count that would have made it sure. So requests swung between 66,000 and 108,000 a second, every 4 s. The count now lasts 30 s.

Neither was measured by itself.

## The whole

Order held, nothing was refused, and the requests stayed level. The tail was about three times the slices'. The median server lost 13% of its time to the hypervisor, and 18 of 160 machines of hosts over 30%.
We suspect that our own 832 cores crowded each other, but can't see that from inside.

Left open:

- **Hosts of sound sites go away.** 4% were away when calm, 7% after the steerer's death, and 0.2% at the quietest. All twelve sites rose and fell together, so late frames are the likely cause. It is not traced.
- **The steerer was deposed 2 s after the hosts began to start,** by a server in Singapore, the furthest site. Its successor after the kill lasted a second. A steerer serves hosts like any other server.
- A starved host's period stays at 1.5 to 2 s while it is 10 ms wide. Whether more retries would help it is not known.

## A mistake

Five runs reused one cluster's files. `found` rightly refused, and no host ever read. Each run needs a new plan.
