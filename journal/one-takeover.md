# Exactly one takeover

A takeover costs width, so a failure should cause one, and nothing else should cause any.

## The heir is often one frame behind

A frame is in flight when the steerer dies. Under Raft's rule, voters that got it refuse an heir that
didn't, and the election waits for somebody else's turn. The register is one small value, so here a
ballot carries it, and the candidate takes over the newest, as in Paxos. The same path tells a removed
server of its removal, and gives an empty disk its roster.

## A failed election

A server that promised a higher epoch can't follow the old steerer. Raft has the steerer step down,
which is a takeover for no reason. Two things avoid it. A candidate promises its own epoch only when
it has won. A voter left behind waits until the steerer has shown that it has a majority without it,
then takes a new incarnation and is admitted again.

## Starved servers

We first had the steerer resign after 500 ms without a majority, to cover one that talks but can't
hear. Each server already left its own pauses out of every timeout, and we thought that was enough.

It wasn't. Fifty real servers shared two cores with 16 busy loops, on a machine whose load average
passed 300. They went through 16 takeovers in 34 s, every one a resignation. The steerer ran often
enough, and its followers didn't. From its side, that looks just like being deaf.

| option | a deaf steerer is replaced after | takeovers among starved servers |
| --- | --- | --- |
| resign after 500 ms | 0.5 s | 59 |
| resign later | as much later | not measured; it only moves the threshold |
| followers judge (built) | 0.5 s | 0 |

The last column is `NoTakeover.WhileMostServersAreStarvedOfTheProcessor`: for 48 simulated seconds,
six of nine servers run for 2 ms in every 800.

Each heartbeat now says which beat a majority last answered. A follower gives up on a steerer when
that has stood still for 500 ms of the follower's own running time. A starved follower never gets
there, so it refuses every poll. The steerer merely stops objecting to candidates, and resigns after
2 s.

## Transfers

At first the chosen server was only put at the head of the order of succession, 25 ms before the
next. The simulator's swarm found a cluster where another heir won, the client asked again, and the
office changed hands more than 20 times. Now the others wait a whole takeover time, and a server that
was just chosen and didn't win is refused.

## The order of succession

It first followed the roster, since anchors are taken from the roster's end. Killing the first 85 of
255 servers then cost one turn for each: 2,347 ms to the next payload in simulation. Neighbours on a
roster fail together. Now the first eight keep their order and the rest are scattered by a hash, which
gives 447 ms.

That only made the bad case unlikely. With the first 127 in the new order dead, a takeover still took
3,401 ms. Now each turn after the eighth is shared by twice as many servers as the last, which gives
601 ms. The price is a crowd of candidates in that case: at 140 ms round trips, 203,000 packets in
place of 19,000. They still produce one takeover, since a poll binds nobody and rivals yield by rank.

## A starved steerer

Fifty servers and 64 busy loops on two cores ran for ten minutes with no takeover, and then had 14 in
45 s, while other work had raised the machine's load. We expected to find the steerer stalled for
250 ms. A watcher of the scheduler's counters showed no gap of even 150 ms for it before the first.

It ran often enough, but too little. A steerer of 50 needs over 2% of a core, and its even share
among the loops was about 3%, so it already spent 73% of its time waiting to run. The short time
slices that it asks for make it run sooner, not more. With a smaller share it falls behind, and so
does each successor; one took 25 s to learn that it had been replaced. More loops on reserved cores
gave the same: 0, 2, 18 and 12 takeovers in 30 s with 128, 192, 256 and 512 loops.

No timeout mends that, so the control thread now takes ten nice steps where it may. The same four runs
then had none.

## Measured on saturated cores

Fifty real servers share two cores with busy loops, on a 32-vCPU AMD EPYC KVM guest that has other
work too. Nothing fails, so every takeover is a false one. One run for each cell.

```sh
bench/quorum/saturated.py build/bin /tmp/saturated --loops 64 --seconds 1800
```

| loops | for | takeovers | in a build that leaves the control thread at nice 0 |
| --- | --- | --- | --- |
| 64 | 30 min | 0 | 14, all within 45 s; stopped after 16 min |
| 16 | 7 min | not run | 2 |
| 128 | 30 s | 0 | 0 |
| 192 | 30 s | 0 | 2 |
| 256 | 30 s | 0 | 18 |
| 512 | 30 s | 0 | 12 |

In the 30 minutes, the servers and loops had 79% of the two cores at the least. The two longer runs in
the last column shared them with an unmeasured amount of other work. The 30 s runs were given
precedence over that work.

A steerer of 50 needs 2 to 2.5% of a core, and is replaced if it gets much less. So the control thread
moves from nice 0 to -10. That takes root, or the `LimitNICE` that the systemd unit sets; otherwise the
last column applies. Nice counts only within a session or control group, so it is no protection from
a CPU quota or from other groups.

## Measured when the successors die too

Losing the steerer's whole site with it adds nothing. Each of the first eight heirs that died too adds
25 ms, and so does each doubling of their number after that. In the worst case, the steerer dies with
all who would stand next, short of a majority. One run each, with one takeover:

```sh
build/tests/quorum_test --gtest_filter='*WhicheverMinorityDies'
```

| round trip | 25 of 51 die | 127 of 255 die |
| --- | --- | --- |
| 0.2 ms | 551 ms | 601 ms |
| 16 ms | 630 ms | 680 ms |
| 140 ms | 1,238 ms | 1,297 ms |

With 255 real servers from `spanclock cluster up`, on a busy machine, killing the first 85 gave
a new steerer after 417, 426 and 458 ms.
