# A host on a jittery network

## The problem

Once hosts were one hop from the pins, that hop was most of what geography left. A host took the worse of two
answers in each round, and intersected that with what it held. With 0.55 ms of delay and 0.5 ms of jitter each way,
and three exact anchors among twelve servers, it was 1.07 ms wide at the median and 2.09 at p99.9. The floor is 0.55.

## Keeping edges

A late packet spoils one edge of one answer. So each server's best edges should be kept, aged, and voted on
afterwards. We expected to need a table of edges for each server and scope. But all lower edges age alike, so their order
never changes, and the held span already is the second best. What is missing is the best, and whose it is:
two entries a scope (`BestEdges`). A test compares that with the table.

The price is in the assumption. An edge from a liar waits for a second, so two servers that lie *in turn* could bear each
other out. Edges therefore wait 2 s at most, by when they have aged by 0.7 ms anyway. They are dropped when the host changes
site, since each site may have a liar. We first dropped them only on leaving or reaching home, and a review found the
move from one foreign site to another.

## Spending requests

`build/bench/host_hop`, median / p99.9 in µs, at ten requests a second:

| each way: delay, jitter | before | now |
| --- | --- | --- |
| 20, 5 | 63 / 134 | 62 / 104 |
| 150, 150 | 385 / 736 | 305 / 414 |
| 550, 500 | 1,072 / 2,086 | 822 / 1,007 |
| 100, 2,000 | 1,938 / 3,280 | 644 / 1,340 |
| 2,000, 400, and 20% loss | 3,027 / 4,910 | 2,310 / 3,480 |

"Before" also didn't know the anchors, which accounts for part of its tail. Only the rows with 150 and 550 µs, and the
scenarios' own networks, were used for tuning; the others were watched for harm.

The headline is a tail, so a host with good edges leaves out a round's second request, and one with bad edges sends more.
It still sends one each round, because that bounds how long a jump of its own clocks goes unseen. We hoped for a p99.9
within 70 µs of the median, and got 185: half of the budget is fixed, and a round's drift comes on top.

| tried | outcome |
| --- | --- |
| A threshold on the host's whole width | Not built. When the servers widen, every host would burst at once. The threshold is on the excess over a perfect exchange. |
| The first excess as the usual one | An unlucky host thought itself fine. Its p99.9 took 30 s to settle. It now starts from the geometric mean of lateness and drift, which matched three networks within a fifth. |
| Lateness from the whole round trip | Real servers' wake-ups made a quiet network look jittery. Hosts left out requests, and p99.9 was 170 to 190 µs for ten seconds. The servers' queues are now left out. |
| Congestion as "the least round trip has doubled" | With 2 ms of jitter that happened by chance: 6.5 requests a second, and 1,620 µs against 1,170. The jitter is now added to the threshold. |
| Asking all servers whenever a round fails | 15 requests a second at 20% loss. Now four must fail in one round, which a host with no allowance left never sees. |
| An anchor goes to the back after two misses | At 20% loss hosts lived on followers: 2,711 / 4,873. Where lost packets have been seen, it takes six. |

## The first second

In `cloud.toml` the steady p99.9 was 2.35 ms and the headline 3.26, all of it from the first second. We blamed too short a burst,
and lengthened it for nothing. Hosts had taken their directory before there were anchors, and began on followers.
A host that gets replies without time now asks for a directory each round, and a first span is published only after the
burst. The first second is at 2.57 with 2,000 hosts. With all 20,000 it was 3.01: some bursts were cut short by the
next round, whose time is drawn at random. Letting them end gave 2.93.

The rest was not the burst's length either. Printing each answer of the widest host showed exchanges of 1.3 ms giving the
width of 4 ms ones. An answer that is quicker than usual is padded to the usual round trip for one round, in case the counter
jumped back during it. A host that had caught one late answer while the other anchors still had no time took that for usual, and
padded its whole burst. And a host that began on another site lost its burst when its own site answered a moment later. Now
nothing is padded until the first burst has ended, and the burst moves with the host. With 20 hosts a site, the widest
first read was 2.40 to 3.50 ms in 20 seeds, and is 2.33 to 2.55 in 100.

## Quiet networks

There the tail is drift, plus the 25 µs that anchors gain in a takeover, which a host then carried for a whole round. Now a host
that ends a round wider than usual starts the next sooner, so that its peak stays the same. `one-site.toml` on real processes,
at 200 hosts: p99.9 fell from 118 to 110 µs, and in a takeover from 145 to 112. It costs 5 to 8% more requests in that second.

Visits to idle servers and to other sites' seeds first took 5% of the budget. Hosts sank into debt within 20 s, and could no longer
afford to hurry. Both are now rarer.

## What it cost

A host tells a slip of its own clocks from the held span being narrower than any prompt exchange. Best edges of several rounds
are narrower than that by right, so the test needs an allowance for luck, and hides errors of that size.

| `wild_hosts` at 60 ms and 0.3 ms of jitter: worst unreported error, and how long it lasts | |
| --- | --- |
| before | 0.9 to 1.2 ms, 2 to 2.8 s |
| first version | 60 ms after the next sync, and 20 s |
| now | 1.8 to 2.2 ms, 3.3 s |

The 60 ms came from rounds of one request, which can't move a second-best edge. An answer that disagrees with the same server's last
one now calls for a second. The 20 s came from an error inside the allowance, with cluster time running against it. An edge that
nothing betters for 2 s now gives way. At 1.2 s that cost 50 µs in `cloud.toml`'s network. We also took the allowance from the jitter, which
the jump itself inflates; it now comes from a clipped mean.

## Fewer requests

At `poll_ms = 500`, four requests a second, `one-site.toml` on 200 real hosts gave 91 / 209 µs, against 57 / 114 at ten. Both are single
runs on a busy machine, with applications reading delayed time.

## The hop as built

`build/bench/host_hop` runs 500 agents for 30 s against three exact anchors and nine other servers, on modelled
networks. Delay, jitter and loss are each way, and jitter is the mean of an exponential delay. The half-widths are the
agent's own, without the margin.

| delay, µs | jitter, µs | loss, % | median, µs | p99.9, µs | requests a second |
| --- | --- | --- | --- | --- | --- |
| 20 | 5 | 0 | 62 | 104 | 10.04 |
| 20 | 20 | 0 | 83 | 138 | 10.13 |
| 50 | 60 | 0 | 154 | 264 | 10.10 |
| 150 | 150 | 0 | 305 | 414 | 9.90 |
| 250 | 250 | 0 | 445 | 576 | 9.89 |
| 550 | 500 | 0 | 822 | 1007 | 9.88 |
| 100 | 2000 | 0 | 644 | 1340 | 9.90 |
| 550 | 500 | 1 | 824 | 1020 | 10.02 |
| 2000 | 400 | 20 | 2310 | 3480 | 12.35 |

Rates above ten come from the allowance for lost packets, and from the 16 requests that a host may owe.
