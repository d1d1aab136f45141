# Keeping the capacity, and the retry that matters

## The problem

At 3,750 hosts for each small server, a site's widest read should stay under 1.4 ms while three of its eight servers die. It reached 1.8 to 3.3.
A study had seen servers that named no pace in mid-run, and had seen a late network make servers slow their hosts. Its trial declared the capacity, and so traced neither.

Figures are the widest half-width of any host in ms, one for each seed, and simulated unless stated. *The site* is one site of 30,000 hosts and eight anchors,
with no geography, in which three servers die 7 s after all hosts have read. Its first 2 s don't count.

## What the traces showed

- **Servers forgot.** A finding was believed after three bad trials, or losses after a rise of the load. But reports are a period old, so the last trial before a rush's
  first bad one looked calm at the full load. Four of eight servers had one or two strikes, and doubled their capacity away within 5 s.
- **Servers ratcheted.** On a late network each bad trial set the capacity to the load that the last cut had left. A cut that was taken back was forgotten with the first calm trial.
- **Debts blocked retries.** A host probes a dead server in each round. That is its third request, which is all its allowance, so it never saved for a retry.
- **A host that had met only queues didn't retry,** since it took the best of its own hops for the best that could be had.
- **Retries fed their queue.** After the loss the interfaces were 72% busy. Hops grew, hosts came early, and a second later the interfaces were full.

## The rules

A cut of the capacity is an experiment. The server judges it by the exchanges that met under two thirds of the load: if those are in trouble too, it takes the cut back, and
excuses such trouble while it recurs. It keeps at once a cut that cured severe trouble at a new load. [The manual](../docs/internals/hosts.md#the-pace) has the rest.

We tuned on seeds 1 to 3. These are seeds 11 to 13, with one rule left out in each row. That build still had the count over a whole period and the later, smaller rise of the mark, both described below.

| left out | the site |
| --- | --- |
| all: the code before | 1.82, 2.07, 3.22 |
| none | 1.17, 1.10, 1.20 |
| keeping a cut that cured a new load | 3.35, 3.58, 3.28 |
| retries whatever a host owes, at gaps that double (the trial's Q) | 1.51, 1.80, 1.76 |
| a paced host ignores its own best hop (also in Q) | 1.43, 2.89, 1.50 |
| a budget of 36%, for 45% (O) | 1.72, 1.45, 1.71 |
| the room is spent before the pace passes 2 s (R) | 1.28, 1.28, 1.29 |
| the mark rises as the network fills (like B) | 1.59, 1.08, 1.32 |
| a longer period is taken up by a draw (L) | 1.12, 1.34, 1.19. With three servers and seeds 1 and 2: 1.88 and 3.26, against 1.06 and 1.22 |

All hosts of the site had read after 8.6, 8.3 and 6.5 s. They took 9.8, 10.7 and 9.3 s if busy servers without time did not name the longest pace (C), and 8.5, 8.3 and 12.1 s before.
We then limited that rule to hosts without time, so that none is slowed that could hand the time back.

| a network that is late in spells, 300 hosts on three servers | before | after |
| --- | --- | --- |
| simulated, from the eighth second, three seeds | 2.23, 1.82, 2.46 | 1.46, 1.49, 1.42 |
| real processes through the lab's relay, likewise, two runs side by side | 3.2, 2.1 | 1.7, 1.7 |

The next runs also have own steerers as the default, and the new rules for anchors and for choosing servers. *Before* has none of those, so the rows don't show what pacing did by itself.

| scenario | limit | before | after |
| --- | --- | --- | --- |
| `full-site`, seed 21, before the last two changes | 1.4, then 1.17 | | 1.07, 1.05 |
| `three-servers-lost`, seeds 22 to 24, in the site's scope | 1.4 | | **1.78, 1.49, 1.73** |
| a LAN with 2,080 hosts a server: the headline | 1.2 | 1.40 | 1.01 |
| a cloud with 2,080 hosts a server, and a site is lost: the headline | 3.6 | 3.63 | **5.52** |
| 60,000 hosts reboot: seconds until all are narrow | 11 | 10.7 | **19.6** |

**The last two were worse.** [A review](crowds-after-review.md) traced and mended them, and found the guess below wrong. With an earlier form of these rules alone, the cloud's headline was 3.51, and its widest read 4.15. Its calm widest is now 4.1, against 3.0 to 3.5 before
and 3.4 to 3.9 with pacing, with or without own steerers. It rose in the step that brought the new choice of servers. A guess is that a host now judges its hop in its site's scope, and so misses retries that the cluster's scope needs.

**The cost.** The smaller budget lengthens calm periods by a quarter. With 2,000 hosts a server, the calm widest went from 0.55 to 0.62 on a LAN, and from 1.94 to 2.06 in a cloud,
where a lost server then gave 2.72 against 2.40 (one seed, at 38%). The first spell on a late network still costs one experiment, and up to 0.4 ms.

## Real processes

These ran on three cores of a busy machine, once each, and no read was out of order.

- Behind a limit of 900 packets a second, 450 hosts stayed within 1.6 ms with new and old servers and agents in all four pairings. A new server lets the load up once more before it is sure. The old one was sure at once there.
- One server on one core had 40,000 hosts, and a busy loop took part of that core for 9 s. The widest was 1.8 against 1.7 before. The thread's own limit sets that pace, and its rule is unchanged.
- **They found a fault that the simulator had not.** We first kept any cut that cured a load which had never lasted through three calm trials. On a machine that was late from the start no load
  ever had, so each cut was kept: 3.6 against the old code's 2.0. A cut is now kept at once only if it is the first, and the trouble was losses or ten times the usual round trip.

## What failed

| tried | outcome |
| --- | --- |
| Counting hosts over a whole period, so that a wave counts as no more of them | 1.17, 1.10, 1.20 with it, and 1.15, 1.22, 1.20 without. Deleted |
| Judging a cut by the mean load that troubled exchanges met | Hosts spend their savings on retries, so the mean hardly fell, and a false cut lasted 5 s |
| Excusing lateness only up to the load that it was seen at | The burst after a cut was taken back looked like a new load, and the next cut was kept. Only losses are limited so |
| The capacity as the lower of two moments in a row | It found 8,500 to 13,750 where 12,100 is right, against 10,700 to 13,800 |
| No debts at all for a synced host | 3.45 against 2.58, before the mark rose with the load |
| A mark at the 80th percentile, like the trial's slack for usual hops | 1.39 to 1.47 against 1.30 to 1.37 |
| No upward spread for a host that comes early | No gain |
| A mark that rises from 65% of the capacity, by half a period's drift | Enough for the site, but the slice with a region and three scopes reached 2.25. From 45% it had 1.47; with twice the rise, 1.41, and from 55%, 1.39. We took 50% and the larger rise |

The trial's D became `max_requests_per_s`, which no figure here uses. Its P belongs to the choice of servers.

## What was left

The review took up all but the first of these.

- **None of this has run on separate machines.** The question for 29 of them: does the smaller budget, or the rising mark, cost the widest hosts more on a jittery path than the room gains through a lost site?
  And does a capacity that is kept suit machines whose speed halves?
- A restarted server knows no capacity. A rolling restart of three servers with 2,000 hosts each overloads them for a second or two (1.6, against 2.3 before).
  Beside paced neighbours it is worse: in the whole target, hosts drift to such a server, which stays nearly full and never meets trouble enough to learn from.
- When 30,000 hosts reboot in the same instant, 99.8% read within 6 s, and the last after about 10. Some publish a span of 40 ms for a few seconds. Neither is traced.
- If the capacity collapses again while a cut is on trial, its losses are excused as the path's own.
