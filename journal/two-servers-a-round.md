# A host asks two servers at once

This is the design for a quiet network. [Best edges](best-edges.md) and [whom a host believes](whom-a-host-believes.md)
have what came later.

## The problem

A host's edges are the second best of its servers' answers, so that one wrong server is outvoted.
Between syncs its span widens at 350 ppm. The number that counts is the p99.9 over 5,000 hosts in the
worst second, so one host in a thousand that misses a round sets it. Requests aren't free either:
20,000 agents at ten requests a second take about a quarter of a 32-core machine.

## Options

`bench/agent/polling_model.cc` spends the same ten requests a second in each way, on three servers
that know the time exactly. Half-widths are median / p99.9, in µs.

| policy | clean | 1% of exchanges lost | one server dead |
| --- | --- | --- | --- |
| one in turn, every 100 ms | 67 / 95 | 67 / 119 | 93 / 129 |
| the same, and another after 5 ms of silence | 67 / 95 | 67 / 95 | 67 / 95 |
| two at once, every 200 ms | 52 / 97 | 53 / 150 | 102 / 162 |
| **the same, and another after 5 ms of silence** | 52 / 97 | 52 / 97 | 52 / 97 |
| three at once, every 300 ms | 66 / 122 | 66 / 123 | 69 / 130 |

The guess was that two at once would win at the tail. It doesn't: the second-freshest answer is up to
200 ms old either way. It wins 15 µs at the median, and it needs half the wake-ups. The tail belongs
to the follow-up, without which two at once is the worst of the five.

Voting only among one round's answers had a second benefit. With older answers in the vote, those
from before a jump of the host's clock outvote the first one after it.

## Which two

Taking all servers in turn would make every host meet a dead server: one more request in ten. So a
host keeps its pair, and a server that fails goes to the back of its list. Only the hosts of that
server pay, once. In the simulator the second after a death has 101% of the usual requests with
12 servers, and 107% with 3. One round in 32 tries another server, or a restarted one would stay idle.

Follow-ups come from an allowance that grows by one every two rounds, so no loss rate adds more than
a quarter.

## Waking up

The daemon doesn't wait on its socket for replies. It sleeps for a millisecond and takes them all,
since kernel stamps make the delay harmless. That is two wake-ups and seven system calls a round.
A first version slept for the smoothed round trip plus two deviations, which one stalled reply
could have stretched to tens of milliseconds.

With 20,000 agents on one machine, a millisecond of timer slack instead of 50 µs cut their CPU time
over 6 s from 55.5, 55.7 and 58.7 s to 50.8, 49.6 and 49.3 s, in alternating runs. The median
half-width went from 77 µs to between 77 and 80.

Unmapping the program's pages after the start was tried, to shrink a lone agent's resident size. It
went from 2.3 to 1.7 MB, because the kernel maps 64 kB around each fault and the code in use is
scattered. Those pages stay in the page cache anyway, so it was dropped.

## What it can't do

In the simulator one-site.toml has a median of 120 µs, of which two hops and the margin are about 70.
It took `poll_ms = 125` and `frame_ms = 25` to get to 99 µs: 60% more requests and twice the frames.
The defaults stayed, since real processes reached 78 µs. [More options](narrowing-one-site.md) came later.

## Going on unmasked

A host first trusted a lone server after two rounds without a second answer. At 10% loss each way that
happens by chance, and with a wild anchor 3 of 15 runs of 150 s had a wrong span. With three rounds none
did. A host whose other servers are really down widens by 70 µs more.
