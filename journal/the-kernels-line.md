# Dating packets by the kernel's line

**The problem.** Since 0.6.0, a [packet's stamp](packet-stamps.md) allows for the kernel's fastest slew, and loses up to a third of its distance from a sample of the wall clock.
One site went from 51 / 101 µs (median / headline) to 77 / 136, and Harrowgate's headline from 4.25 ms to 4.5. We wanted that back with no new assumption.

## What was built

1. **Samples close to each packet** (the study's patch 2). The agent samples after sending, and lets replies wake it. The history used to thin out its newest sample, which was just that one, so it now thins the older ones.
2. **The kernel's line** (the study's patch 1). The vDSO's page has the wall clock's line and a count of lines. If two samples have seen every line between them, the stamp is on one of the two.
3. **Shared samples.** A server's control thread sleeps for many ticks, so its own samples never adjoin. It borrows the reply threads'.

The study proved the page's layout once, against the TSC. Here each look is proved, and against `clock_gettime` alone: the wall clock's record and the counter's record together map one clock to the other.
That needs no cycle counter, so it should also hold on kvm-clock and arm64, which we could not try. The line must begin at the coarse clock's reading. Otherwise a stale line, left behind by a change of clock source, could pass whenever the wall clock happened to cross it.

**A wrong guess.** We took it that readings which agree prove the whole layout. They say nothing of the count. Linux 6.1 has one word fewer than 6.12, so its record also fits the newer layout eight bytes earlier, and the search took padding for the count.
Nothing was dated early, since lines must be equal or their counts two apart. But only 38% of calm packets were exact there, against 83% on 6.12. Only the second emulated kernel showed it.
The count is now the first field that the two records share and that isn't 0.

| 400 packets on each emulated kernel: dated early / exactly | 6.1 | 6.12 |
| --- | --- | --- |
| calm | 0 / 336 | 0 / 339 |
| slews of 10% either way | 0 / 158 | 0 / 161 |
| on `acpi_pm` | 0 / 0 | 0 / 0 |
| slews, and changes between that and the TSC | 0 / 106 | 0 / 102 |

With two unseen lines allowed, 7 or 8 packets of 400 are early under the slews on each kernel, and the case fails. With one it passes, since these kernels' lines do meet; only a unit test rules that out.

## Each change by itself

Real processes on 32 quiet virtual cores (AMD EPYC), three runs in turn, with a new seed for each round. The steerer is killed during a storm.
All rows but the first have [the handover of edges](handing-over-an-edge.md), which leaves the cluster's scope as it was in the simulator.

| one site, 5,000 hosts, 10 s; µs | cluster: median | headline | site: median | headline | servers' CPU, s |
| --- | --- | --- | --- | --- | --- |
| 11d91b88 | 80, 78, 74 | 131, 137, 128 | 78, 76, 73 | 127, 132, 120 | 15, 15, 15 |
| close samples alone, which is the fallback | 65, 65, 60 | 114, 115, 110 | 62, 62, 59 | 97, 103, 97 | 18, 17, 18 |
| and the line | 54, 53, 47 | 108, 101, 104 | 51, 50, 47 | 83, 88, 89 | 15, 15, 15 |
| and shared samples | 51, 53, 46 | 100, 104, 96 | 49, 50, 45 | 85, 84, 79 | 15, 14, 15 |

Sharing is within the noise. It stayed because eight of its twelve pairs are narrower, two are equal and two are wider.

## Busy cores

Harrowgate's 20,000 agents fill their cores, so a reply often waits for more than two ticks. We tried two more ways there, on top of all three.

| Harrowgate, 14 s | headline, ms | hosts' mean hop, µs | agents' CPU, s |
| --- | --- | --- | --- |
| 11d91b88 | 4.46, 4.33, 4.36 | 75, 72, 72 | 206, 209, 206 |
| all three changes | 4.41, 4.44, 4.34 | 46, 49, 36 | 199, 208, 202 |
| and a short time slice while replies are awaited, so that those agents run first | 4.33, 4.49, 4.31 | 39, 51, 47 | 210, 216, 215 |
| and another round 20 ms after one whose stamps all lost over 60 µs | 4.57, 4.21, 4.54 | 37, 22, 35 | 195, 151, 198 |
| the study's patch 4, which allows one unseen line | not tried: it assumes that the kernel's lines meet | | |

Neither was kept. Asking again adds load just when there is too much. Its one good run was one in which hosts made a third fewer requests, so the cores weren't full.
That points to the agents' CPU. A profile put 46% of it in sleeping and waking, 33% in sending, and 3% in opening one file of sysfs each second. So three more changes went in:
the agent naps for as long as that is free even if replies may take longer, it doesn't wake to hand over an edge that gains little, and it keeps that file open.

## Against 0.6.0

The same machine type and method, with 11d91b88 and all of the changes above against a6e6e6e2. Both ran on [the new lab](delays-at-the-endpoints.md). No read was out of order in any run of this entry.

| | 0.6.0 | now | aim |
| --- | --- | --- | --- |
| one site, the site's scope: median, µs | 76, 75, 74 | 50, 50, 44 | 52 |
| its headline | 127, 119, 121 | 78, 78, 83 | 85 |
| Harrowgate's headline, ms | 4.38, 4.47, 4.33 | 4.21, **4.28**, 4.15 | 4.25 |
| its agents' CPU, s | 199, 202, 199 | 185, 187, 183 | |
| Harrowgate on a LAN: headline, ms | 4.98, 4.88, 4.87 | **4.88, 4.74, 4.72** | 4.7 |
| its widest read | 5.02, 5.03, 5.03 | 4.91, 4.85, 4.81 | 5 |
| a million hosts: median, ms | 0.39, 0.38, 0.36 | 0.29, 0.29, 0.28 | |
| their headline | 1.02, 1.02, 0.95 | **0.87, 1.24, 0.88** | 0.35 |
| their agents' CPU for a request, µs | 10.9, 10.5, 9.8 | 11.0, 10.6, 10.3 | |

The last three changes were not measured one by one. On the LAN, the agents' cores are still full in both releases.

## At feature level 5

A reviewer, a model, repeated those runs on 17f68daf with default settings, which now give each site its own steerer. The other side is a6e6e6e2 with the new lab. They ran in turn, at seeds 701 to 703, on the same machine type.

| | 0.6.0 | level 5 |
| --- | --- | --- |
| one site, the site's scope: median, µs | 80, 79, 78 | 52, 49, 51 |
| its headline | 138, 128, 136 | 81, 78, 85 |
| its widest read | 178, 163, 159 | 105, 93, 97 |
| its p99.9 commit wait | 411, 307, 351 | 353, 213, 224 |
| Harrowgate's headline, ms | 4.49, 4.28, 4.36 | **4.44, 4.46, 4.49** |
| its widest read | 4.65, 4.35, 4.45 | 4.67, 4.62, 4.68 |
| its p99.9 commit wait | 15.3, 12.3, 8.7 | 19.5, 12.2, 10.2 |
| its requests a second, in thousands | 214, 240, 234 | 205, 208, 207 |
| its agents' CPU, s | 209, 200, 200 | 206, 202, 197 |
| its servers' CPU, s | 81, 77, 79 | 87, 85, 84 |
| its hosts' mean hop, µs | 87, 57, 68 | 40, 38, 37 |
| Harrowgate on a LAN: headline, ms | 4.88, 4.85, 4.93 | **4.702, 4.702, 4.735** |
| its widest read | 4.95, 5.01, 5.02 | 4.83, 4.83, 4.85 |
| its p99.9 commit wait | 25.2, 22.9, 27.7 | 12.9, 24.3, 25.1 |

**Harrowgate has lost what the table before had won.** The stamps still gain, as the hop shows. But the agents' cores are full, and the same CPU makes a tenth fewer requests: one takes 68 to 72 µs, against 60 to 70.
The simulator charges no such CPU. With 400 hosts at two seeds, its headline is 4.17 and 4.17 ms at level 5, and 4.15 and 4.17 on 11d91b88.
So we suspect late rounds of agents that cost more, and not the protocol. That is not proved. Much else was merged between the two tables, and four runs on four busy cores were too noisy to tell.

## What the review found

- [A late line could misplace a stamp](bugs/steps/a-late-line-takes-the-wall-clock-back.md). That is mended where the lines were seen.
- After a change to a clock source that the vDSO can't read, each sample took three sets of slow readings for good. The search now forgets a line that has stood still for over a second.
- The readings prove the line, and still not the count. A wrong field does harm only if it rises by exactly 2 across two or more lines. The one wrong field that we know the search could take, the low half of the last cycle count, rises by millions.
  A kernel that changed its line without raising the real count would break its own `clock_gettime`.

## The million

Its median has come back to that of 0.5.0, and its headline has not moved. That is [the age of a late round](a-million-hosts.md#where-it-stands) on a full machine, so it follows the CPU that a request takes.
We profiled crowds of 40,000 hosts on six busy cores. 0.4.0 took 11.6 and 14.6 µs of the agents' CPU for a request in two runs, and 0.5.0 took 15.9 in one. Those are too noisy to give the size of the loss.

The profile is flat in both, so no single function explains it. What grew most in 0.5.0 is the prefetching of each agent's memory. Next come parts that 0.4.0 lacked:
`RateGauge` and its tracks, `Ballot` with its own list of voters, and `OldServers`. Our reading is that an agent has grown, and is cold at every round. That is not proved, since we tried no smaller agent. **The aim is missed.**
