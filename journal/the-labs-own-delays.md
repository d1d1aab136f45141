# The lab's own delays

**Problem.** Three figures on one machine measured the lab more than the product. With a commit wait for every stamp it made 1.8 of 3 million
stamps a second. Harrowgate-lan was near 6 ms. A million hosts were at 1 ms. Unless it says otherwise, each figure below is one run of 10 to 16 s
on a 32-vCPU guest, so small differences mean little. [The docs](../docs/performance/lab.md) have the full runs.

## First, the new agent against 55b98ad

In turn, three runs each, through the storm and the steerer's kill:

| ms | 55b98ad | 951e080 |
| --- | --- | --- |
| a site's scope, headline | 0.160 to 0.183 | 0.116 to 0.119 |
| the same, a calm second's p99.9 | 0.078 | 0.091 |
| requests after the takeover | 137 to 153% | 100 to 101% |
| one-site, headline | 0.091 to 0.097 | 0.094 to 0.103 |

So that gain is the agent's alone. A headline of 0.10 would need a calm second of 0.07, since the takeover adds 0.03.

## Every stamp waits

Five stampers were full, at 2.7 µs a stamp. Most of that was cache and TLB misses on 20,000 pages and clocks, and each wait asked for the time left
once at its start and again at its end.

| | million stamps/s | p99.9 wait, ms |
| --- | --- | --- |
| before | 1.83 | 6.59 |
| eight threads, no first question, judging in the background, no queue | 3.00 | 6.47 |
| queues for hosts over 2,000 waits a second | 2.67, and 2.90 on nine cores in place of eleven | 5.92, 5.64 |
| the same, judging on the stampers' threads | 2.58 | 6.37 |
| ten threads, queues over 5,000 a second, takes every 200 µs (a hypervisor took a core) | 3.00 | 7.72 |
| the same every 100 µs, two full runs; kept | 3.00 | 6.08, 6.19 |

**The rate came from cores and the dropped question, not from the queue.** A queue belongs to one host, and the lab's load is spread over 20,000. Most have
one wait at a time, and a queue for each needs more descriptors than a process had. So some 60 busy hosts, with over half of the stamps, use queues, and the rest
still ask `until_past`. Each release from a queue is checked against a read. A planted release 50 µs early failed the test 22,442 times.

**Judging held up the waits.** A stamper judged its batch under the judge's lock. A thread for each feed now does that. On the stampers' own cores it made
things worse: a site's p99.9 wait went from 1.1 to 1.5 ms up to 2.7. On the lab's core it is 0.23.

**The last 0.8 ms was the stampers' own sleep.** I guessed that they waited for their judging threads, and let them run 16 batches ahead. Then I counted the time in which
one was over 0.4 ms late. Each row is one run of 14 s, or 140 s of threads' time. The first three are from one machine, and the rest from a slower one, which made 2.92 to 2.98 million stamps a second.

| | for the judge, ms | oversleeping | in long turns | p99.9 wait |
| --- | --- | --- | --- | --- |
| as before | 48 | 3,905 | 2,260 | 7.39 |
| 16 batches ahead | 11 | 1,295 | 1,345 | 6.77 |
| and each on a core of its own, never sleeping | 0 | 1 | 80 | 5.26 |
| 16 ahead, a core each, but sleeping | 5 | 1,957 | 830 | 6.16 |
| 16 ahead, never sleeping, on any of the cores | 4 | 16 | 1,466 | 6.49 |
| a core each and never sleeping, alone (kept) | 39 | 4 | 619 | 5.57 |

The judge was under 1% of the lateness, and the first two rows differ by what the hypervisor took (34 and 13 CPU s), so the batches were dropped. A vCPU that halts
wakes late, and threads that may move end up sharing a CPU. With all 11 of their cores in use, three full runs gave 5.31, 5.34 and 5.37 ms. The product did not change.

## The relay

I guessed at lanes that shared a core. The profile showed about 11 µs a packet, over a quarter of it in waking the receiver and the rest flat in the kernel. Eight lanes
are busy for over half of their time, and servers and agents fill their cores too. Nothing helped, so the relay is as it was:

| | headline, ms |
| --- | --- |
| eight lanes | 4.69, 4.69, 4.85, and 5.90 in a run's first seconds |
| each pinned to a core | 4.92 |
| six, or five, pinned | 5.03, 5.16 |
| sleeping 30 µs or more, in place of spinning | 5.31 |
| the same with 10 or 12 lanes, on cores shared with agents at idle priority | 5.33, 5.19 |

With too few lanes, requests swung between 80,000 and 260,000 a second, every 4 to 5 s. The relay's lateness used to count the start-up, and no longer does.

The short runs misled me. Full ones gave 5.2 to 5.7 ms: after a fault of the steerer the p99.9 may grow at the drift bound for 4 s, with requests at their usual rate.

## The climb in harrowgate-lan

At 35e4354, seeds 1 to 3 gave headlines of 5.19, 5.67 and 5.49 ms. The guess was the agent's back-off from lost packets, which multiplied a slow pace and could reach 5 s. 6c8b45a caps
it. These are full runs of that commit and its parent, in turn. The last column is how long the guest's CPUs waited for the hypervisor, over that run and, but for the last row, a benchmark of like length after it.

| seed | commit | headline / max, ms | thousand requests/s | relay's p99, ms | waited, CPU s |
| --- | --- | --- | --- | --- | --- |
| 1 | 769f9fe | 6.73 / 7.03 | 106 | 100 or more | 351 |
| 1 | 6c8b45a | 6.01 / 7.11 | 141 | 69 | 404 |
| 2 | 769f9fe | 6.13 / 6.84 | 153 | 63 | 159 |
| 2 | 6c8b45a | 8.85 / 9.19 | 118 | 100 or more | 483 |
| 3 | 769f9fe | 4.77 / 4.82 | 205 | 42 | 3 |
| 3 | 6c8b45a | 4.80 / 4.89 | 202 | 23 | 19 |

**These pairs show no gain from the cap.** The headline follows the CPU that was taken, not the commit. With the cap, seed 2 still climbed for 12 s, from 5.03 to 8.85 ms. Several climbs began
with no fault in the seconds before. Requests were at a half to three quarters of their rate, which suggests the pace, but I did not trace it. In the quiet pair neither commit climbed
for over 2 s, where that seed had given 5.49.

Four more runs of 6c8b45a alone were on a quiet host, with waits of 2 to 20 CPU s. Seeds 1 to 3 gave 4.82, 4.78 and 4.93 ms, with maxima of 4.92, 4.87 and 5.11, and no climb lasted over 2 s.
So all four quiet runs of 6c8b45a beat all three of 35e4354, though none meets the scenario's 4.7. The parent's one quiet run was as good, so the gain may come from the commits between,
or from the host. The cause of the climb stays open. The fourth run was harrowgate-scopes: 0.134 ms in a site's scope, against 0.128 at 35e4354, and 0.199 and 0.394 when short of CPU.

## A million hosts

The new agent gave 0.56 ms, and 0.51 with judging in the background. Calm seconds were at 0.48, so a round every 1.2 s left no room. Every 1.08 s, with one core moved
from the servers to the agents, they are at 0.45, and the headlines were 0.51, 0.58 and 0.98. So the shorter period has not been shown to help the headline. The agents' profile is flat: no
function has 4%.

One crowd and one relayed run were widest in their first two or three seconds. I took that for the pace that their start had caused, without proof, and such runs now begin 6 s later.

## 05127bf against 55b98ad

Full runs of seeds 11 to 13, in turn, each commit with its own lab. [The docs](../docs/performance/lab.md) have every run. These are the headlines, in ms, beside those that they replaced there:

| | 55b98ad | earlier, with other seeds | 05127bf |
| --- | --- | --- | --- |
| harrowgate-lan | 5.78, 7.00, 6.19 | 4.82, 4.78, 4.80, 4.93 at 6c8b45a | 4.65, 4.74, 4.64 |
| harrowgate-scopes | 4.19, 4.21, 4.21 | 4.17 at 6c8b45a | 4.16, 4.15, 4.15 |
| the same, a site's scope | 0.156, 0.185, 0.161 | 0.134 at 6c8b45a | 0.128, 0.127, 0.124 |
| the same, a region's | 0.418, 0.459, 0.425 | 0.411 at 6c8b45a | 0.382, 0.392, 0.391 |
| one-site | not run | 0.106 at 35e4354 | 0.099, 0.095, 0.099 |
| a million hosts | not run | 0.58, 0.51, 0.98 at 35e4354 | 0.59, 0.70, 0.92 |

Harrowgate-lan met its 4.7 in two runs of three. Its relay's p99 was 0.2 ms in those and 12 ms in the third, against 23 to 46 at 6c8b45a, so the gain may be the lab's or the host's.
Not all is better: its typical second rose from 4.47 ms in 55b98ad's quiet runs to 4.6, and its servers took 6.2 cores in place of 4.4. A million hosts gained nothing.

## Harrowgate's longest waits, against 0.4.0

At e3b5823f the commit wait's p99.9 was 8.7 to 10.9 ms, against 8.3 to 8.4 for 2d9f6db, and we took it for a regression. More runs show the same tail in both.
These are in turn, at full size, on two guests. "Queued" is how long the five stamping threads together waited for a core, from their `schedstat`.
"Stolen" is what the hypervisor withheld in the 72 s of a run. No read was out of order.

| guest | commit | seed | p99.9, ms | queued, s | stolen, s | headline, ms | agents' CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| quiet | 2d9f6db | 1 | 8.32 | 1.9 | 0.9 | 4.211 | 733 |
| | | 2 | 8.34 | 1.6 | 2.4 | 4.243 | 732 |
| | | 3 | 11.60 | 5.7 | 1.0 | 4.194 | 729 |
| | bdf088af | 1 | 10.22 | 5.9 | 0.8 | 4.186 | 781 |
| | | 2 | 11.21 | 7.9 | 1.6 | 4.243 | 778 |
| | | 3 | 8.72 | 3.8 | 0.7 | 4.194 | 772 |
| noisy | 2d9f6db | 1 | 8.36 | 1.0 | 7 | 4.227 | 748 |
| | | 2 | 11.93 | 4.0 | 42 | 4.243 | 784 |
| | | 3 | 11.27 | 3.4 | 43 | 4.227 | 807 |
| | 1480d5d5, traced | 1 | 13.57 | 3.2 | 22 | **4.260** | 820 |
| | | 2 | 8.45 | 2.9 | 11 | **4.276** | 802 |
| | | 3 | 10.26 | 1.7 | 79 | **4.293** | 875 |

- The p99 was 8.24 to 8.34 in all twelve. On the quiet guest the p99.9 follows the time queued, whichever the commit.
- The stampers are 88 to 98% busy, and are free to move among their five cores. In the traced runs they lost 3 to 4 s in turns of over 1.5 ms, and 0.1 s by waking late.
  Our guess is that two at times share a core. `Stampers::start` gives each its own only when most stamps wait. Doing so always is the next trial, and would settle it.
- Still, five of six new runs are over 8.5 ms, against three of six old ones. These runs are too few to rule out a small difference.
- Agents take 6% more CPU than in 0.4.0, for 2 to 4% more requests. On the noisy guest the new code missed the headline's limit of 4.25 three times, and the old never.
  We did not trace those misses, and don't know whether that CPU is their cause.
