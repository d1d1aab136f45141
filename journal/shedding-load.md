# Servers set a pace, and remember no host

## The problem

A million hosts at ten requests a second ask 104,000 replies a second of each of 96 cores. That fits
at 4 µs a reply, but waking a sleeping process on the same machine costs nearer 15 µs. A server keeps
nothing per host, so it can't ration by client as chrony does.

## The design

Each reply thread integrates its load above or below 70% into a **pace**, which every reply carries.
A host whose two servers both name a pace slows to the lower one. A host with one busy server leaves
it, with a probability that grows with the difference. The pace stops at one second, 0.35 ms of
width, because a flood that ignores it must not be able to widen honest hosts further.

## What went wrong on the way

All figures are from the simulator at a tenth of the scale: 6,250 hosts, 3 two-core servers, replies
ten times as costly as named, and one server killed for 6 s. They are headline half-widths in µs.

| version | 8 µs a reply | 15 µs | 25 µs | requests a second at 15 µs, before the kill |
| --- | --- | --- | --- | --- |
| pace multiplied by the error | 498 | 805 | 877 | swinging from 21,000 to 47,000 |
| error added to the pace, and applied when the reply comes | 398 | 680 | 1,085 | 27,000 to 29,000 |
| the mean of the two paces instead of the lower | 408 | 684 | 1,069 | the same |
| **the lower pace, and no burst of follow-ups while paced** | 283 | 466 | 782 | the same |

- A host learns a new pace once per pace, so the loop's delay grows with the pace. Multiplying made
  the gain grow too. A unit test at a mild overload had stayed within about 15% of its target.
- What remained looked like the controller reacting too slowly to the kill. It was the hosts: a full
  queue made replies late, and each host had three follow-ups saved up. The second after the kill had
  45,000 requests against 27,000; without the burst it has 31,000, and no packet is dropped.
- A queue that is deeper than a round makes every reply stale, and answering keeps it deep. A request
  that has waited 150 ms is now dropped unread. This was reasoned from one report of a cold host that
  got no time for 30 s on a starved machine, which was not reproduced.

## Queues that a server can't see

Requests also report their round trips, and a thread doubles its hosts' period when the median of 512 has risen by more than
the drift that this adds. In the simulator that only ever helped. On real processes it was the whole of a site scope's tail.

In `harrowgate-scopes` a site's p99.9 was 0.08 ms in a usual second, and 0.20 in the two after a steerer's kill, in all four sites
at once. We blamed the lab's cores, and then the frames' age. The count of requests gave it away: 200,000 a second, then 270,000, then 130,000.
A takeover widens every span a little, every host asks sooner, and on shared cores the median trip rises from 10 µs to about 100
for half a second. Hosts heard of the pace when that was over, and paid 0.07 ms for it.

| a queue counts | site headline on real processes, ms | `bench/agent/crowd.toml` in the simulator, seeds 1 and 2 |
| --- | --- | --- |
| at once | 0.201, 0.202, 0.209 | 4.16 and 4.06 |
| after a second, or at once if it adds 0.7 ms | not measured on a quiet machine | 4.64 and 4.51 |
| **after a second, or at once if trips are long** | 0.153, 0.160 | trips there are always long, so as in the first row |

That scenario is touchy: with other changes on main, and the pacer acting alike, its seeds gave 4.15 and 4.41, and the second a widest read of 5.11 ms.

One weakness is left. A standing queue is taken for the network's capacity, so hosts return to 60% of that rate and then quicken by 0.2% a second.
If the queue had another cause, they stay at a period of 0.33 s for minutes, which costs 0.05 ms. The lab met this when it started 20,000 hosts
at once through its own relay, and now starts them in waves. Waves that waited for each host's first reading were tried first: they filled one site after
another, and took half a minute on a noisy machine.

## A key for every request

Host keys derive from a master key and an id. With libsodium's KDF (BLAKE2b) that took 234 ns, most
of the 300 ns that a reply may cost, and a cache would be useless against a million distinct keys.
SipHash, which the MAC already relies on as a keyed pseudorandom function, takes 27 ns. A reply then
costs the same with one key as with a million, and there is no cache.

## As measured at this density

With modelled servers that take 6 µs a request, 20,000 hosts that start in the same instant all read within
100 ms. They share 12 servers and 3 seeds, which are the bottleneck. The test
`Polling.TwentyThousandColdHostsReadWithinATenthOfASecond` sets this up.

`spanclock-lab sim bench/agent/overload.toml` has 62,500 hosts on 3 two-core servers, the density of a
million on 48, and kills one server for 6 s. The target is a headline half-width of 500 µs.

| cost of a reply (`reply_us`) | requests a second, with 3 and 2 servers | p99.9 with 3 servers | headline |
| --- | --- | --- | --- |
| 4 µs | 632,000, 650,000 | 150 µs | 273 µs |
| 8 µs | 495,000, 367,000 | 195 µs | 291 µs |
| 15 µs | 270,000, 205,000 | 285 µs | 421 µs |
| 25 µs | 168,000, 149,000 | 400 µs | 766 µs, a miss |

Hosts slow to one round a second at most, so a site needs capacity for 2.3 requests a second for each
host. In the last row two servers have barely that, and drop packets.

`spanclock-lab run bench/agent/overload.toml --server-cores 2` is the same on real processes, with each
server held to two vCPUs and 500 agents in a process. Six seeds, at commit ce6ed08, on the guest with nothing
else running; no read was wrong:

| median | headline | max | requests a second | cost of a reply |
| --- | --- | --- | --- | --- |
| 111 to 123 µs | 245, 339, 445, 466, 480 and 511 µs, the last a miss | 392 to 712 µs | 347,000 to 383,000 | 11 to 12 µs |

Each run's worst second came after the kill. On loopback a reply's cost includes its delivery to one of
62,500 sockets.

## Slow machines among paced servers

On 112 virtual machines, with 25,000 hosts on 12 anchors, hosts were paced to a round every 1.2 s. The median was 1.8 ms and
the p99.9 was 4.0. We guessed at the pace, and at the two seconds for which a best edge is kept. `spanclock why` on 2,500 hosts
showed something else: 11 of the 14 widest were asking one of two servers that lost a fifth of their CPU to the
hypervisor. Round trips to those were 4 ms, and 2 ms to the rest. A host calls a server wide only in a round with three answers,
and a paced host hardly had one. Four variants then ran in turn on the same machines, once each:

| paced hosts | median | the middle machine's usual p99.9 | headline |
| --- | --- | --- | --- |
| as they were | 1.83 ms | 3.45 | 5.10 |
| ask a third server when wide, and a quicker pace | 1.74 | 2.74 | 5.49 |
| **ask a third, and pick the anchors whose last answers were narrowest** | 1.56 | 2.52 | 4.38 |
| both of those, and a quicker pace | 1.58 | 2.55 | 3.94 |

The quicker pace slowed hosts further only when the queues cost more than the present period's drift. It gained nothing in the first two columns, and with three
anchors the request rate swung between 29,000 and 77,000 a second. So it was left out. The headlines say little: each was set by two to
four of the hosts' own machines, where even the median was near 3 ms.
