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
headlines 9.6 and 6.4, so both went again. With starts 20 s apart by accident, the same changes gave 10 to 18 ms. The next thing
to try is the old rule for paced hosts: one round in each pace, whatever the aim.

## Small changes, and what is not settled

- **The aim's drift.** It is sized by the default bound, so at 500 ppm a host asked about 150 times a second. We gave it the
  cluster's own bound, and one of 200 hosts in `HostJump` then widened after its jump, probably on probation. We went back
  without finding out whether that widening is right. The test may pass by luck.
- **Rounding in an outage.** Each renewal of a span rounds outward, and seed 40451 grew 0.2 ppm past the bound. An unchanged span is now
  renewed only twice a second in an outage. Never renewing an unchanged span would be simpler, but its instant also stands for the last sync.
- **The back-off after losses** is capped at three polls or one pace. We guessed that it caused harrowgate-lan's climbs. It
  showed no gain: 4.77 ms without, 4.80 and 4.93 with.

## What the headline still depends on

An hour earlier, on other machines, the same agent with 12 had headlines of 4.60 and 4.65 against the old one's 4.54. Its
usual second was better, 3.1 against 4.0. But in each run one machine's own probe showed a hop of 2.0 ms for many seconds, and
one machine is 5% of a site. We first blamed the steerer's pause, since both climbs followed it. The records by machine
showed that the others had not moved. No agent can mend a host whose every packet is late.
