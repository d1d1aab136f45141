# One aim for a site's hosts

## The problem

On 128 machines the headline was 4.2 to 5.4 ms, while plain exchanges recorded beside the run allowed about 2.5. Three
anchors queued while nine servers idled, and the widest hosts asked no more often than the narrowest. The agent had a
budget, a pacer, bursts and trials, each with flags.

## The rule

A host asks once a period, and again whenever its *hop* is over the *aim*. Each round moves the aim up if the host asked
more than its share, and down if less. Servers average the aims that hosts report. So all hosts of a site share one, and
requests go to the widest, at ten a second on average. Hosts rank servers by the spans that they give.

## What each change gained

Simulated headlines in ms, on cut-down copies of the scenario files with all twelve servers pinned, one seed each.

| change | figure |
| --- | --- |
| the aim and the ranking, on cloud-busy | 3.94 to 2.97 |
| the pin's width from the best two servers, not the last one asked, on cloud-recorded | 3.1 to 2.87 |
| a site's scope on harrowgate-scopes | 0.185 to 0.169 |
| one-site | 0.138 to 0.151, a loss |
| harrowgate-lan | 4.46 to 4.47 |

The aim alone, with three anchors, was a disaster: cloud-busy reached 26 ms, with 450,000 requests a second on three
servers. It needs [anchors that follow the load](anchors-by-load.md).

## What failed

- **Single requests on quiet paths.** They lost the gain of delayed time, which needs both edges new: a median of 0.108 ms
  against 0.091. So hosts ask two servers together where drift matters, and one where luck does.
- **The aim wound up** to 5 ms in the rush of a start, and took many seconds to come down. It is now bounded by the host's own hop.
- **Steps in proportion to a host's own luck** biased the mean: sites settled at 8.8 or 11.3 requests a second. All hosts
  that share an aim now move it alike.
- **No least spacing.** Twelve round trips between requests is no spacing on a link with no delay, and a warming host asked
  without pause. The swarm found it twice in 5,000 seeds.

## Spacing, on real machines

The simulator showed no difference between 6 and 12 round trips per request, so we guessed that it didn't matter. On real
machines it does. Hosts over the aim are mostly on the machines with the least time to spare, and asking more takes more of it.
Two runs each, in turn, on 125 of 128 machines' records:

| round trips per request | headline, ms | p99 of commit wait, ms |
| --- | --- | --- |
| 12 | 2.67, 2.67 | 13.5, 23.1 |
| **24** | 2.71, 2.52 | 9.4, 10.3 |
| 48 | 3.00, 2.99 | 7.6, 8.4 |

## The first second

On quiet paths the first second set the headline, because delayed time gains nothing from an edge that is brand new. Holding
a first span back for 100 ms took one-site from 0.178 ms to 0.157, and a site's scope from 0.195 to 0.160. 140 ms was no better.
That is e15ee58. We took it back: a host that has just started or rebooted then has no time for 100 ms, which costs more than 20 µs for a second.
On jittery paths, holding it for 300 or 600 ms gained nothing that two seeds could show, and neither did asking twice as fast.

## 100,000 hosts

At a fifth of the size, with the same load on each server, the steerer's faults cost nothing (3.7 ms), but a lost site took
all sites to between 4.5 and 5.9. We guessed that the pacer was taking the queue for the path's own delay, and made it wait until
requests have fallen to a quarter. That is sounder, but gained nothing: 5.24 against 5.26. Calling 1.5 times the unloaded round
trip a queue, not twice, gave 5.00, which is within the noise.

At full size the old agent held 5.2 until the site was lost, and then grew at the drift bound to 9.4. The new one has 5.6 to 5.7
throughout. It sends three times the requests, and the probe beside it shows a hop twice as long. So the pace is too weak for hosts
that are over the aim.

The start is worse than it was: first reads of 250 ms, against 5.8. We tried holding a spoiled first span for 8 s whether or not a
pace had come, and spacing requests by the square of the round trip in a rush (4ebc0c1). First reads were 85 and 188 ms, and the
headlines 9.6 and 6.4, so both went again. With starts 20 s apart by accident, the same changes gave 10 to 18 ms.

### The causes, found in the simulator

The simulator had hidden the start, because it measures only once every host has read, and its interfaces queue 1,000 packets. With
a count of first reads, 6,250 hosts, 80 µs a packet and queues of 4,000, it gave first reads of 249.9 ms and a headline of 6.8.
Our guess, that hosts over the aim ignore the pace, was the least of it. Requests by server and by kind showed these:

| what happened | what changed |
| --- | --- |
| Two equal round trips ended the warm-up, as a sign of a quiet path. A full queue gives equal ones too, so no longer hold could help. | They don't release a span past 5 ms, and nor does silence. |
| Hosts reported only the round trips of replies with time. So no pace came for 9 s, while their requests kept the servers from getting time. | They report any. |
| A new anchor counted as the best until tried, so all hosts tried it at once. Its queue filled, it lost its post, and was appointed again. | A host tries it at once only if it is among the first three in its own order. |
| Hosts that queues had widened raced to other sites, at three unpaced requests a round, and swamped those. | A paced round pays for all that it sends, and a paced site isn't left for being wide. |
| Three poor rounds start a race, and a host over the aim had three within a takeover: requests at 408% of normal. | Such rounds count once in 150 ms. |
| After a timeout each host asked all twelve servers in turn, which tripled the load at the worst moment. | One follow-up, if over a quarter of the servers have asked for a pace within 30 s. Round trips must also be long. Without these two conditions the widest read of `dense-site.toml` was 1.1, with the first 0.98, and with both 0.48 in its first 9 s, as before the change. |
| The pacer saw no queue below twice the unloaded round trip, so it settled there, at 90% of capacity. That would explain the probe's doubled hop. | An excess *e* over an unloaded *u* counts as *e*²/(*e*+*u*). |
| The pace fell until the queues overflowed again, every 7 s. | After a second overflow it keeps to 60% of that rate. |
| At a cluster's start, hosts took a first span of up to 65 ms from another site's servers, which were still wide. | It is held back like one from a queue. |

The first five were made together, and took that file's headline from 6.8 to 4.4 (one seed). A soft threshold then gave 3.4, but
other seeds and forms of it gave 3.7 to 6.8 until the sweeps and the overflows were mended, so that run was partly luck.
With 2*u* in the divisor the busy site had 4.3 to 4.5 against 3.7 to 3.9. Fixed paces of 500 and 900 ms gave it 3.3 and 3.8: too slow costs
little, and too quick overflows. The whole `crowd.toml` now has 3.25, from 4.6 to 5.3, and no false takeover (one seed).

### The first second, again

We had blamed the want of old edges. There were two other causes.

- **The back-off after losses** fired without any: a visit and a second try made four requests, and the host then waited 400 ms.
  It now needs timeouts in two rounds in a row. With the changes above, one-site went from 0.177 to 0.143, and no hold is needed.
- **The aim wound up** to 4 ms in the rush, and fell by 0.26 ms a second, so for 12 s hosts asked half of their share. A host now
  reports no more than 1.25 times its own hop. On a cut-down cloud-busy that shortened the tail, but left the first second at 3.4 to 3.5.
  Letting the pace fall twice as fast, which the memory of overflows makes safe, then gave 3.1 to 3.2. The whole file has 2.88 and 3.00.

cloud-recorded stays at 3.4, in the seconds in which one recorded machine is slow. On one site of it, 12 round trips per request gave 3.02
against 3.33, and no pacing 3.40. We kept 24: a recording doesn't get slower when asked more, and real machines did.

### The agent's processor time

60 real agents behind a relay of 0.55 ms with 0.5 ms of jitter, ten requests a second each, on a busy machine, one run:

| | wake-ups a second | µs of processor a second |
| --- | --- | --- |
| 55b98ad | 17.8 | 1,080 |
| a nap of 1 ms after asking | 25.9 | 1,470 |
| a nap until most replies are in | 19.2 | 1,520 |

The time follows the rounds, since each starts with cold caches: 60% of it is the kernel's. Single requests make nearly twice
the rounds, and on real machines 55b98ad was paced to six requests. So 250 agents take about twice the processor that they did, which
may be the longer tail of commit wait. The longer nap saved wake-ups, and no time that we could measure.

Records by machine then placed the whole tail on the few whose hosts asked 15 times a second. Those were 70% busy, gained nothing, and had a
p99 of 22 to 66 ms, where 55b98ad had 11 at most. Such a host can tell, since its timers ring late. So that delay now counts as part of a round trip.
Only a modelled delay has tested this: 30 real agents beside three busy loops on one core woke as often as before.

## Small changes, and what is not settled

- **The aim's drift** is now the cluster's own bound. That had widened one host in `HostJump`. On probation each answer replaces the span,
  and a round that the random phase brings within a few milliseconds of the last gives a wider one whenever its packet is later.
  So rounds on probation are half a period apart. That test still rests on its seed: other phases sometimes begin a doubt a round early.
- **Rounding in an outage.** Each renewal of a span rounds outward, and seed 40451 grew 0.2 ppm past the bound. Never renewing an unchanged span
  won't do, since its instant also stands for the last sync. Aging it in one step from when it last changed
  failed too (seed 63102147), since the page's delayed time also rounds at each publication. So any unchanged span is renewed twice a second at most.
- **A flood of ten times capacity** passes at its seed, but 6 of 12 seeds pass 5 ms, and 3 did before. We suspect the slow retries of a host that hears nothing.
- **The back-off after losses** is capped at three polls or one pace. We guessed that it caused harrowgate-lan's climbs. It
  showed no gain: 4.77 ms without, 4.80 and 4.93 with.

## What the headline still depends on

An hour earlier, on other machines, the same agent with 12 had headlines of 4.60 and 4.65 against the old one's 4.54. Its
usual second was better, 3.1 against 4.0. But in each run one machine's own probe showed a hop of 2.0 ms for many seconds, and
one machine is 5% of a site. We first blamed the steerer's pause, since both climbs followed it. The records by machine
showed that the others had not moved. No agent can mend a host whose every packet is late.

## What the stricter pace cost

`flood-of-ten-times-capacity` failed 3 of 12 other seeds at 12d42e2, and 6 of 12 with the pace of a034502. Its own seed passes with both, so no test
shows the loss. The cause is not traced. `Agent::flooded` tells a flood from a crowd by how slow the pace is, and its thresholds were fitted.
