# One schedule for hosts

## The problem

The [aim](the-aim.md), the pacer, the ranking and the races chased each other. In the simulator a lost site took 25,000 hosts on twelve small
servers to 785,000 requests a second, from a mean of 185,000. Nine places set an agent's next round, so nothing bounded its silence.

## The design

A round ends in a phase, and `Schedule` has one rule for each. Servers [count their hosts and find their budget](finding-the-capacity.md). Hosts keep to
their directory's order. `Scouts` remembers what each contact offered, in place of entrants, rematches and the best site.

Simulated headlines in ms, one for each seed. A small server carries 12,500 requests a second. *Before* is 25efe804, or 2d9f6db where marked.

| | before | after |
| --- | --- | --- |
| a cloud, 2,080 hosts a small server, a site is lost | 5.9 | 3.38 to 3.50 |
| its peak, thousand requests a second | 785 | 99, which is 1.65 times its mean |
| the same at 5,000 hosts a server | 47 (2d9f6db) | 4.60, 4.65, 5.60 |
| a LAN, 2,080 hosts a small server | 2.3 | 1.09, 1.19, 1.22 |
| 60,000 hosts reboot: seconds until all are narrow | over 25 (2d9f6db) | 6.8 to 7.2 |
| 3,000 cold hosts on slow servers, likewise | over 120 (2d9f6db) | 5.9 to 7.7 |
| 100,000 hosts on 48 small servers; its limit is 4.3, and the miss is not traced | 7.3 (2d9f6db) | 4.95 |
| 20,000 hosts with recorded delays; its limit is 3.0 | 3.39 | 3.05 |
| cloud, a twentieth of its hosts | 2.74, 2.66 | 2.63, 2.65, with 5% more requests |
| one-site, likewise | 0.153, 0.157 | 0.151, 0.147 |
| harrowgate, a fiftieth | 4.19, 4.21 | 4.19, 4.21 |
| three hosts on a jittery LAN: the widest read, which is at the start | 0.49 | 0.64 |

**The code did not shrink.** We expected it to, but `agent`, `client` and `responder` gained about 500 lines. The search for the capacity has 210, and the hold on a
first span and the rules for leaving a site all stayed, since tests show what each is for.

## Steady running

`Schedule::steady_gap` is the whole rule. A host returns after a period, or early by its hop's excess over the mark. [Real machines](the-schedule-on-machines.md) later kept that rule, and changed its limits.

| option | outcome |
| --- | --- |
| A fixed quantile as the mark | Kept under a pace. 0.4 and 0.6 both gave 3.42 through a lost site. |
| Without a pace, a quantile that follows the rate | Kept, since hosts must average ten requests a second. It is the aim's loop, moved to the server and slowed. |
| A host takes the last reply's mark | Three servers' marks settled at 720, 720 and 990 µs. An early request goes to the next server in turn, so each corrected another's error. Hosts now take the mean. |
| 24, 12 or 8 round trips for each request | One recorded site: 3.39, 2.95, and 3.46 with looser bounds too. Real machines once preferred 24, so a wait for the processor now counts double. |
| The mark falls by 1/64 for each far smaller hop | With three hosts it was still at 2.7 ms five seconds after a fault. The step now goes by the count of hosts. |
| No early rounds once the pace passes the longest silence | Whole sites stayed at 5.1 ms, since no host could mend a late packet. The mark rises to the 85th percentile instead. |
| Three servers take turns in every round | A jump's doubtful window often began a round early, for one host of 200. A pair now lasts 1.2 s. That makes it rarer, not impossible. |
| Only two favourites | A hundred hosts spread too unevenly over three anchors: 29% on one. |

## Failing over

- Every host got its contacts in the same order. Each draw now has its own, and a host asks two, so the less busy site answers first.
- Four silent servers end a paced host's stay at once. At 7,500 hosts a server the widths then grew for good, to 6.5 ms at the run's end: we take it that silence from a queue
  brought ten requests in place of two. With no follow-up and no quick exit after a queued reply, the headline went from 6.26 to 4.42.
- Paying for every request of a search slowed it to three contacts in a second. A host that one server still answers now pays only for its rounds.
- A far site's first offer is put off until the next search. That leave lasted one round, so with a poll shorter than the round trip no offer was ever taken. It now lasts until the host's own site works.
- A host that was away asked the best two servers at home, and so never a third that had come back. It now probes there too: 16 ms in its site's scope became 0.34.

## A cold start

A cold host with a directory sent nine requests a round: two servers, three contacts and four seeds. It now asks one contact and one seed.

| gaps | outcome |
| --- | --- |
| doubling up to 2 s | 60,000 hosts: 25 s, and 14.8 once hosts without a directory asked one seed |
| tripling up to 2 s | 9.3 s. But 300 hosts behind short queues took 4.3 s, where 3 are promised |
| two quick tries, four of up to 0.6 s, then 2 s | 6.9 and 2.3 s. The second needed warming hosts to keep to 24 round trips, and was 2.8 to 3.3 with 12 |

A phase for floods, in which hosts asked every 60 ms, passed the flood tests. It went when known hosts got a queue of their own.

## The longest silence

| | outcome |
| --- | --- |
| 1.5 s | Not built. 5,000 hosts on a small server need about 2 s. |
| 4 s, and a watch of 5 s | Built. Every `recover` took 2 s longer, and nine tests failed. |
| 2.5 s, a first retry within 0.4 s, and the watch of 3 s | Kept. By calculation a small server is at its budget with 7,000 hosts, and full with 15,000. |

The watch still fails a host that loses two rounds running. Agents of 0.4.0 obey any poll, so the slowest poll stays on disk.
