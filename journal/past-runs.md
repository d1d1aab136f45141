# Past runs

The manual gives each figure once. These are its fuller tables and comparisons between commits, as they stood before 0.5.0.
They also say which commit each of the manual's older figures was measured on.

## From `docs/performance/agent.md`

`./dev bench wild` makes all clocks of 100 modelled hosts jump, or run wild for 10 s, in the worst case for noticing
it. "Reported" is the smallest size at which every host gave a doubtful window. The next two columns are the worst
among smaller sizes: the error after the next sync, and how long a read was still wrong.

| round trip, ms | jitter, ms | jump reported, ms | error, ms | lasts, s | rate reported, ppm | error, ms | lasts, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.04 | 0.005 | 0.13 | 0.008 | 0.24 | 314 | 0.042 | 0.27 |
| 0.2 | 0.01 | 0.32 | 0.037 | 0.72 | 380 | 0.080 | 0.75 |
| 2 | 0.02 | 2.35 | 0.061 | 1.75 | 418 | 0.122 | 1.40 |
| 15 | 0.02 | 15.79 | 0.060 | 1.10 | 418 | 0.121 | 1.42 |
| 60 | 0.02 | 65.98 | 1.731 | 0.87 | 418 | 0.143 | 1.52 |
| 60 | 0.3 | 65.98 | 59.919 | 4.09 | 1586 | 2.161 | 3.05 |

The next sync is taken to end 220 ms and 2.2 round trips after the jump. In the last row a host may need a second round,
and is wrong by the whole jump until then.

## From `docs/performance/commands.md`

Milliseconds on local clusters, on a 32-vCPU AMD EPYC KVM guest that ran nothing else. Each cell is the range of
three runs' medians. They are from before 0.4.0, in which `status` also has the servers call each other.

| | 3 servers, 1 host | 50 servers, 100 hosts | 255 servers, 1,000 hosts |
| --- | --- | --- | --- |
| `cluster up` until ready, new folder | 1,069 to 1,083 | 1,349 to 1,533 | 3,124 to 4,074 |
| the same, a restart | 556 to 560 | 619 to 634 | 1,163 to 1,240 |
| the same, after a reboot | 3,175 to 3,177 | 3,265 to 3,293 | 3,946 to 4,147 |
| `now` | 5 to 6 | 6 to 8 | 7 to 8 |
| `status` | 8 to 9 | 17 to 21 | 50 to 55 |
| `status`, a third of the servers dead | 308 to 310 | 312 to 314 | 327 to 334 |
| `steer transfer` | 12 to 14 | 34 to 40 | 100 to 109 |
| `member add`, of a server that isn't running | 322 to 326 | 349 to 378 | 564 to 596 |
| `member remove`, likewise | 319 to 320 | 342 to 344 | 564 to 579 |

## From `docs/performance/lab.md`

Default settings, with the daemons and the library of commit 05127bf unless another is named, on a 32-vCPU AMD EPYC KVM
guest that ran nothing else, but shares its host.
[Scenarios](../docs/internals/scenarios.md) defines the figures. One-site has 12
servers and 5,000 hosts. The others have 48 servers and 20,000 hosts, and last 60 s. No read was out of order.

### Cluster time

| scenario | seed | median / headline / max, ms | commit wait median / p99 / p99.9, ms | million stamps/s | result |
| --- | --- | --- | --- | --- | --- |
| one-site | 11 | 0.052 / 0.099 / 0.115 | 0.12 / 0.19 / 0.22 | 0.75 | passed |
| | 12 | 0.050 / 0.095 / 0.120 | 0.11 / 0.18 / 0.23 | 0.75 | passed |
| | 13 | 0.052 / 0.099 / 0.117 | 0.12 / 0.18 / 0.22 | 0.75 | passed |
| metro, at 35e4354 | 3 | 0.470 / 0.596 / 0.634 | 0.95 / 1.07 / 4.83 | 3.00 | passed |
| harrowgate-all-wait, at 24b6a74 with the lab of 6097522 | 1 | 1.290 / 2.646 / 2.687 | 2.65 / 5.26 / 5.31 | 3.00 | passed |
| | 2 | 1.323 / 2.646 / 2.694 | 2.70 / 5.26 / 5.34 | 3.00 | passed |
| | 3 | 2.548 / 2.638 / 2.671 | 5.11 / 5.28 / 5.37 | 3.00 | passed |
| harrowgate, at 35e4354 | 3 | 4.071 / 4.211 / 4.240 | 8.14 / 8.29 / 12.12 | 3.00 | passed |
| harrowgate-scopes | 11 | 3.604 / 4.162 / 4.195 | 7.23 / 8.26 / 8.29 | 3.00 | passed |
| | 12 | 4.071 / 4.153 / 4.188 | 8.16 / 8.26 / 8.31 | 2.99 | passed |
| | 13 | 4.071 / 4.153 / 4.184 | 8.16 / 8.26 / 8.29 | 3.00 | passed |
| the same at 55b98ad | 11 | 3.604 / 4.193 / 4.213 | 7.24 / 8.81 / 9.93 | 2.82 | passed |
| | 12 | 4.071 / 4.211 / 4.235 | 8.16 / 8.59 / 9.31 | 3.00 | **a site's headline over 0.18** |
| | 13 | 4.071 / 4.211 / 4.248 | 8.16 / 8.72 / 9.57 | 2.98 | passed |
| harrowgate-lan | 11 | 3.965 / 4.653 / 4.715 | 7.93 / 9.11 / 9.31 | 2.99 | passed |
| | 12 | 4.407 / 4.735 / 4.899 | 8.81 / 9.11 / 9.27 | 3.00 | **headline over 4.7** |
| | 13 | 4.391 / 4.637 / 4.719 | 8.78 / 9.08 / 9.24 | 3.00 | passed |
| the same at 55b98ad | 11 | 4.145 / 5.784 / 6.103 | 8.32 / 9.99 / 12.26 | 3.00 | **headline over 4.7, max over 5** |
| | 12 | 4.342 / 6.996 / 7.586 | 8.72 / 9.47 / 12.45 | 3.00 | **the same, and recovery in 5.5 s** |
| | 13 | 4.342 / 6.193 / 7.018 | 8.72 / 9.54 / 10.29 | 3.00 | **the same, and recovery in 4.9 s** |

At 862a6cf, Harrowgate passed three runs of three with seed 1, on a guest that ran nothing else. Its headline was 4.19 to 4.24 ms,
against a limit of 4.25, and 4.16 to 4.21 for release 0.3.0 in turn with it.

05127bf and 55b98ad ran in turn, each with its own lab, so a difference may be the lab's as well as the product's. In
55b98ad's two runs of seed 11 the hypervisor kept the guest waiting for about one core, and in the others for hardly any.

The median is over reads, so it follows the site in which the seed puts the busiest hosts. A wait's p99.9 includes the
times when the lab's own threads were late.

Harrowgate-all-wait is harrowgate-floors with a commit wait for every stamp. Its aim for the p99.9 wait is 5.8 ms, of
which the widest site's spans take 5.2. In this run alone, the stamping threads never sleep.

In harrowgate-lan a typical second's p99.9 is 4.6 ms, against 4.5 in 55b98ad's two quiet runs. Every host's packet passes
the lab's relay there, which is 7 µs late as a rule, and 0.2 to 12 ms at its slowest thread's p99.

| seed | median wait in Carteret / Mahwah / Ashburn / Chicago, ms | headline, ms | headline of 0.4.0 |
| --- | --- | --- | --- |
| 21 | 0.502 / 0.493 / 3.79 / 7.62 | **4.030** | **4.006** |
| 22 | 0.479 / 0.478 / 3.79 / 7.60 | 3.949 | 3.899 |
| 23 | 0.475 / 0.479 / 3.79 / 7.60 | 3.932 | 3.899 |

With seed 21 the hypervisor kept the guest waiting for 7 CPU seconds, and for 91 under 0.4.0.

### When the machine is short of CPU

In these runs, at 6c8b45a, the hypervisor kept the guest waiting for three cores or so. 05127bf has not been measured so.
All failed their limits on width, and
harrowgate-lan its 3 s for recovery too (4.9 and 6.4 s). No read was out of order.

| scenario | seed | median / headline / max, ms | headline in a site's scope | million stamps/s | thousand requests/s |
| --- | --- | --- | --- | --- | --- |
| harrowgate-lan | 1 | 4.096 / **6.013** / 7.108 | | 2.87 | 141 |
| | 2 | 4.489 / **8.847** / 9.190 | | 2.84 | 118 |
| harrowgate-scopes | 1 | 3.621 / 4.358 / 4.466 | 0.394 | 2.66 | 199 |
| | 2 | 3.637 / 4.227 / 4.245 | 0.199 | 2.77 | 212 |

In harrowgate-lan the relay's p99 was then 69 ms or more, and a second's p99.9 grew at about the drift bound for up to 12 s.
With the CPU to itself it grew so for 2 s at most. [The cause is not known](the-labs-own-delays.md).

### Scopes

From the runs of harrowgate-scopes in the first table.

| scope | seed | median / headline / max, ms | at 55b98ad | commit wait median / p99 / p99.9, ms | at 55b98ad |
| --- | --- | --- | --- | --- | --- |
| site | 11 | 0.056 / 0.128 / 0.151 | 0.056 / 0.156 / 0.203 | 0.12 / 0.20 / 0.24 | 0.12 / 0.38 / 1.45 |
| | 12 | 0.056 / 0.127 / 0.163 | 0.055 / 0.185 / 0.219 | 0.12 / 0.19 / 0.24 | 0.12 / 0.39 / 1.01 |
| | 13 | 0.057 / 0.124 / 0.148 | 0.056 / 0.161 / 0.205 | 0.12 / 0.20 / 0.24 | 0.12 / 0.42 / 1.14 |
| region | 11 | 0.319 / 0.382 / 0.408 | 0.319 / 0.418 / 0.471 | 0.64 / 0.72 / 0.78 | 0.64 / 1.52 / 2.56 |
| | 12 | 0.327 / 0.392 / 0.417 | 0.325 / 0.459 / 0.489 | 0.66 / 0.73 / 0.80 | 0.66 / 1.15 / 1.73 |
| | 13 | 0.322 / 0.391 / 0.409 | 0.322 / 0.425 / 0.460 | 0.65 / 0.72 / 0.78 | 0.65 / 1.27 / 1.98 |

A typical second's p99.9 in a site's scope is 0.09 ms, against 0.08 to 0.09 at 55b98ad. A steerer's crash adds 0.03 to
0.04, since spans grow until the takeover.

### Where the width comes from

Means in the widest site, in ms. `host` is the host's exchange with the servers and the growth since. One-site and
harrowgate-lan are seed 11, and harrowgate-all-wait is a run of 14 s.

| scenario | physical limit | geography | frame age | host | margin |
| --- | --- | --- | --- | --- | --- |
| one-site | 0 | 0.004 | 0.004 | 0.034 | 0.010 |
| harrowgate-all-wait, at 35e4354 | 2.48 | 2.493 | 0.007 | 0.041 | 0.010 |
| harrowgate-lan | 4.00 | 4.074 | 0.007 | 0.361 | 0.010 |

### Costs

| | one-site | harrowgate, at 35e4354 | harrowgate-scopes | at 55b98ad | harrowgate-lan | at 55b98ad |
| --- | --- | --- | --- | --- | --- | --- |
| hosts' requests, thousands a second | 49 | 210 | 208 to 210 | 204 to 206 | 203 to 204 | 109 to 195 |
| requests in the second after a takeover, against normal | 100 to 101% | 100 to 104% | 98 to 104% | 105 to 161% | 97 to 101% | 63 to 103% |
| the same when the steerer's whole site is cut off | | 135% | 124 to 126% | 127 to 157% | 107 to 109% | 80 to 98% |
| cores: servers | 1.0 to 1.1 | 5.1 | 4.7 to 4.9 | 4.6 to 4.7 | 6.1 to 6.2 | 3.5 to 4.4 |
| cores: agents | 2.9 to 3.1 | 12.1 | 8.1 to 8.6, many to a process | 7.9 to 8.7 | 6.8 to 6.9 | 5.2 to 7.0 |

## From `docs/performance/million.md`

The daemons are those of commit 05127bf, on a 32-vCPU AMD EPYC KVM guest that ran nothing else. No read was out of order.

| seed | million requests/s | requests after the takeover | median, ms | headline, ms | max, ms |
| --- | --- | --- | --- | --- | --- |
| 11 | 1.87 | 112% | 0.220 | 0.586 | 0.94 |
| 12 | 1.85 | 109% | 0.231 | 0.698 | 1.10 |
| 13 | 1.92 | 108% | 0.234 | 0.918 | 1.32 |

## From `docs/performance/order.md`

The ledger is CSV of about 60 bytes an event, in 2,000 unevenly loaded hosts' files or in one. `--pairs` asks 10,000 questions. No run may make a temporary file.
These are two runs on a billion events, with nothing else in the guest:

| files | mode | million events a second | CPU ns an event | peak memory |
| --- | --- | --- | --- | --- |
| 2,000 | `--by seq` | 55 to 56 | 439 | 354 MiB |
| 2,000 | `--by file` | 85 to 86 | 337 | 157 MiB |
| 2,000 | `--pairs FILE` | 110 to 114 | 277 | 49 MiB |
| 1 | `--by seq` | 71 to 71 | 350 | 239 MiB |
| 1 | `--by file` | 91 to 92 | 320 | 162 MiB |
| 1 | `--pairs FILE` | 136 to 147 | 224 | 58 MiB |

The aim is 25 million. While the guest's host was busy, `--by seq` on 100 million events in 2,000 files fell to 23.

The ledger has 5 million events in 2,000 files. `scopes` is JSON Lines with spans in three scopes. Figures are million events a second on
4 cores, the worse and better of two runs, while other work filled the machine.

| mode | JSON Lines | CSV | `scopes` | peak memory |
| --- | --- | --- | --- | --- |
| `--by seq` | 5.2 to 5.7 | 6.1 to 7.1 | 2.7 to 3.1 | 231 MiB |
| `--by after` | 2.5 to 3.7 | 2.9 to 2.9 | 2.0 to 2.6 | 407 MiB |
| `--by file` | 5.0 to 5.1 | 5.4 to 5.4 | 2.3 to 3.4 | 23 MiB |
| `--pair` | 8.7 to 9.1 | 13.3 to 13.9 | 4.1 to 4.2 | 15 MiB |

## From `docs/performance/postgres.md`

| accounts | scope | half-width, ms | commits a second | range | cost | its quartiles | a read, ms | `read_at`, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `zipf` | none | | 3,826 | 3,671 to 4,197 | | | 0.56 | |
| | site | 0.07 | 3,008 | 2,818 to 3,221 | 21% | 19% to 24% | 0.62 | 1.9 |
| | site-early | 0.07 | 3,407 | 3,238 to 3,732 | 11% | 10% to 12% | 0.66 | 2.0 |
| | cluster | 3.83 | 373 | 318 to 410 | 90% | 90% to 91% | 0.45 | 8.7 |
| | cluster-early | 3.84 | 3,291 | 2,949 to 3,570 | 13% | 12% to 17% | 8.14 | 16.6 |
| `uniform` | none | | 27,496 | 25,382 to 28,521 | | | 0.68 | |
| | site | 0.07 | 22,896 | 19,873 to 23,796 | 17% | 15% to 19% | 0.77 | 3.0 |
| | site-early | 0.07 | 24,805 | 21,677 to 26,042 | 10% | 8% to 11% | 0.81 | 3.0 |
| | cluster | 3.84 | 6,988 | 6,863 to 7,125 | 74% | 74% to 75% | 0.66 | 9.3 |
| | cluster-early | 3.84 | 7,490 | 7,385 to 7,561 | 73% | 72% to 73% | 8.26 | 16.5 |

## From `docs/performance/read.md`

| their two clock reads alone, inline | 1 or 32 | 24 to 26 | 0.86 to 0.88 |

The target half-width of `spanclock_now_utc` is the reference's own bound plus
twice the span's. These are half-widths in µs, with three references.

| | reference's bound | span | target | UTC |
| --- | --- | --- | --- | --- |
| `./dev bench utc 8` at daaf550, with chronyd on loopback: median | 3 to 4 | 62 to 66 | 128 to 135 | 119 to 137 |
| the same: p99.9 | 4 to 7 | 94 to 110 | 191 to 225 | 165 to 199 |
| `tests/utc/scenarios/three-sites.toml`, simulated: median | 100 | 2,744 | 5,588 | 5,505 |

One of the two half-widths is that of the references' servers. So hosts in a narrower site than theirs miss the
target by the difference. `spanclock utc report` takes about 0.9 s for a day of three servers' logs.

## From `docs/performance/server.md`

The machine ran nothing else. The whole server is pinned to its cores, with one reply thread for each. Askers keep 224
requests on their way to each core, under 20,000 host keys, and one in 20 describes its host. Replies have three scopes. Every
reply's MAC, nonce and offer are checked; none was wrong. chronyd 4.3 answers unauthenticated NTP, with `-x` and
`noclientlog`, in runs that alternate with ours. Figures are medians of 1 s runs, with the worst and the best.

| server, on one core | link | thousand replies a second | CPU for a reply | times chronyd |
| --- | --- | --- | --- | --- |
| chronyd | loopback | 162 (149 to 170) | 6.1 µs | |
| sockets | loopback | 175 (157 to 191) | 5.7 µs | 1.1 (0.9 to 1.2) |
| sockets | veth | 146 (110 to 158) | 6.9 µs | 0.9 (0.7 to 1.0) |
| [AF_XDP](../docs/xdp.md), with no leases | veth | 318 (277 to 340) | 3.0 µs | 1.9 (1.6 to 2.2) |
| [the kernel](../docs/xdp.md) | veth | 1,650 (1,440 to 2,150) | 0.60 µs | **10.3** (8.7 to 14.2) |
| the kernel, with its receiving threads niced | veth | 1,930 (1,500 to 2,210) | 0.52 µs | 12.4 (9.9 to 14.8) |

| million replies a second | 2 cores | 4 cores | 8 cores | 8 against 1 |
| --- | --- | --- | --- | --- |
| sockets, on loopback | 0.30 (0.27 to 0.31) | 0.50 (0.46 to 0.60) | 0.89 (0.86 to 0.97) | 5.1 |
| the kernel | 3.4 (3.0 to 3.8) | 5.3 (5.1 to 5.4) | 8.9 (8.8 to 9.7) | 5.4 |
| the kernel, niced | 3.4 (3.2 to 3.9) | 7.2 (6.3 to 7.3) | 11.2 (10.5 to 12.7) | 5.8 |

The rows on veth need root. There the server's cores also do the kernel's work of receiving, and the askers' cores do
their own. chronyd is run on loopback only, and XDP needs Ethernet, so the two never share a link. The rows for sockets show that
veth is the slower one for a socket. [The journal](leased-replies.md) has the bottlenecks.

Reply threads run at nice 4, below the control thread and so also below other programs. That costs
[little width](../docs/performance/width.md), but give a server with many hosts its own cores. The simulated million hosts are charged 5.4 µs a reply.

A further host asks about every millisecond. This is the half-width of its answers, less the server's own: the way there and back,
a lease's age, and any wait that the server can't see. It is in µs, p50 / p99, and the median of three runs or more.

| requests a second | sockets | AF_XDP | the kernel |
| --- | --- | --- | --- |
| 40,000 | 29 / 64 | 26 / 58 | 32 / 79 |
| 120,000 | 59 / 472, saturated | 29 / 98 | 31 / 99 |
| 250,000 | saturated | 51 / 226 | 33 / 96 |
| 800,000 | saturated | saturated | 47 / 193 |
| all that it can answer | 51 / 429 | 46 / 196 | 101 / 277 |

The kernel's worst runs had 38 / 106 at 40,000, and 118 / 345 when saturated. Its queue is then the interface's own, where
requests have no stamps yet.

Five servers have one core each, and 50 real agents are read through the library about every
millisecond. Each flood lasts 10 s, at 17 to 20 times one core's capacity. Half of the garbage has a true
header and a false MAC. Valid traffic for the control port is status requests. The machine was busy with
other work.

| target | port | traffic | offered a second | replies a second | widest host | private memory, before and after |
| --- | --- | --- | --- | --- | --- | --- |
| steerer | hosts | valid | 3.1 million | 80,000 | 0.185 ms | 1,172 and 1,180 kB |
| steerer | hosts | garbage | 3.2 million | 0 | 0.175 ms | 1,180 and 1,180 kB |
| steerer | control | valid | 3.6 million | 7,400 | 0.164 ms | 1,180 and 1,180 kB |
| steerer | control | garbage | 3.3 million | 0 | 0.177 ms | 1,180 and 1,180 kB |
| anchor | hosts | valid | 3.2 million | 137,000 | 0.173 ms | 1,172 and 1,172 kB |
| anchor | hosts | garbage | 3.5 million | 0 | 0.173 ms | 1,172 and 1,172 kB |
| anchor | control | valid | 3.6 million | 10,100 | 0.167 ms | 1,172 and 1,172 kB |
| anchor | control | garbage | 3.4 million | 0 | 0.177 ms | 1,172 and 1,172 kB |

No flood changed the steerer or the anchor, and no read was refused or out of order.

`spanclock-lab run bench/scenarios/ten-times-load.toml` adds about 180,000 requests a second to the 13,000 to 17,000 of 2,000 real
agents, first on all six servers and then on the steerer alone. All shared four cores of a busy machine, and three in ten of those
requests went unanswered. Three runs had no takeover and no refusal, and the widest read was 0.99 ms.

The control port has three queues: one for members' addresses, one for other senders that name this
cluster, and one for the rest. The last two get about a tenth of the control thread each. So:

- A flood that names the cluster and forges a member's address and port shares the heartbeats' queue. So
  does one that fills the network card or the link. Filter those in the network.
- `spanclock status` shares its queue with any flood that names the cluster, and may miss that server.
- So does a member whose datagrams come from another address than the one in the roster, as behind a NAT
  that changes ports.

## From `docs/performance/simulator.md`

### Scenarios

`build/bin/spanclock-lab sim FILE --seed 901`, and seeds 902 and 903, at commit 6c8b45a. A run takes one core for a few
minutes. None had a safety violation. Hosts sent 9.5 to 10.5 requests a second, and about 5 in the crowd. Rows marked * are of
seed 801 alone, at about 304b53e. The agent and the ranking of anchors have changed since both commits.
Rows marked † are of seed 2801, at cc0f1d2. Rows marked ‡ are of seed 3901, at 05127bf.

| file | median | headline | max | also |
| --- | --- | --- | --- | --- |
| `scenarios/cloud.toml` ‡ | 2.17 | 2.71 | 3.05 | **wider than release 0.2.0's 2.45** |
| the same, with queues at the servers' interfaces ‡ | 2.31 | 2.76 | 3.12 | its aim is 3.0 |
| the same, with delays recorded on real machines ‡ | 2.08 | **3.35** | 3.65 | misses its aim of 3.0, while one recorded machine is slow |
| `scenarios/harrowgate-lan.toml` | 4.30 | 4.49 to 4.54 | 4.57 | |
| `scenarios/harrowgate.toml` * | 4.09 | 4.21 | 4.23 | |
| `scenarios/harrowgate-scopes.toml` † | 4.10 | 4.18 | 4.19 | headline 0.43 in the region, and 0.168 in a site |
| `scenarios/harrowgate-floors.toml` * | 2.56 | 2.68 | 2.70 | |
| `scenarios/metro.toml` * | 0.47 | 0.60 | 0.65 | |
| `scenarios/one-site.toml` ‡ | 0.091 | 0.150 | 0.161 | **fails its 0.07 and 0.125,** which are set for real loopback |
| `bench/agent/crowd.toml` † | 2.56 | 3.25 | 3.49 | 25,000 hosts on congested interfaces |
| `bench/scenarios/dense-site.toml` ‡ | 0.121 | 0.258 | 0.475 | 250,000 hosts on 12 servers, with a limit of 0.5 |
| `bench/scenarios/servers-256.toml` ‡ | 0.224 | 0.666 | 0.685 | |

In most files the first second sets the headline, since hosts have then just started together.

With 20 hosts to a site the headline is nearly the maximum. So `ctest` allows `one-site.toml` 0.115 and 0.23, and
`harrowgate-scopes.toml` 0.26 in a site and 0.55 in the region.

`bench/scenarios/million.toml` has a million hosts at the full rate, 9.7 million requests a second, through a steerer's crash and
the loss of a site. At commit 8603aca its median was 0.223, its headline 0.584 and its maximum 1.65. Geography takes 0.41 of that.
No read was out of order, and the run took 49 minutes. `day.toml` (24 hours) has not been run to its end on this release.

### The swarm

`build/bin/spanclock-lab swarm --first 64000001 --seeds 100000`, at commit 98e9c99, held 892 simulated hours,
59 million frames, 153,230 takeovers, 93,301 acknowledged changes and 775,169 faults.
[The rule on width](../docs/internals/simulator.md) bound 68% of 2.1 billion reads, and 0.31% of those needed an exception.
46% of the time was judged as [calm](../docs/internals/simulator.md). The checks of safety have no leeway.

No span was wrong, no change was lost and no two epochs took effect, but **11 seeds failed:**

| seeds | failure |
| --- | --- |
| 64005931, 64017589, 64022164, 64079351, 64086677 | A calm stretch was 2.5 to 23 times as wide as its network allows. |
| 64010265, 64065331, 64096344 | `status` counted down to an era, though three hosts had the time. |
| 64052964 | Reads were 87 ms wide, where 13 was allowed. |
| 64020978 | Nobody steered at the end. |
| 64051205 | A host had no UTC at the end. |

That was before the fixes of 0.4.0. [Its last check](the-last-check.md) has shorter runs on today's code.

### Jumps of an anchor

`bench/scenarios/jumps.py build/bin/spanclock-lab`: all clocks of one of three anchors jump, in
100 runs for each cell. The share of runs in which a server raised the alarm:

| LAN, one way | 5 µs | 10 µs | 20 µs | 30 µs | 50 µs | 70 µs | 100 µs | 150 µs | 200 µs | 300 µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 µs | 18% | 41% | 91% | 100% | 100% | 100% | 100% | 100% | 100% | 100% |
| 5 µs | 0% | 0% | 23% | 74% | 100% | 100% | 100% | 100% | 100% | 100% |
| 20 µs | 0% | 0% | 0% | 0% | 18% | 87% | 100% | 100% | 100% | 100% |
| 50 µs | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 95% | 100% | 100% |

No span of a host or a sound server was wrong in any of these 4,000 runs, at commit 159b456. The LAN's jitter was a fifth of its delay.

## From `docs/performance/waits.md`

Each figure is the median of three runs with the library of commit 6097522 (Go: 0.5.0), and p99 has its range. The machine, a 32-vCPU AMD EPYC KVM
guest, ran nothing else, but shares its host. Lateness and targets are in µs.

| language | load | done a second | median | p99 | p99.9 | cores | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| C | 3,000,000 a second | 2,999,907 | 31 | 65 (50 to 82) | 103 | 0.74 (take: 0.36) | p99 200: met |
| C | 3,000,000 a second, 8 threads | 2,999,870 | 28 | 76 (74 to 85) | 154 | 3.07 (take: 0.53) | p99 200: met |
| C | 1 waiter | 124 | 0 | 42 (32 to 55) | 59 | 0.02 (take: 0.02) | median 100: met |
| C | 1 waiter, 2 cores | 124 | 7 | 44 (30 to 57) | 65 | 0.02 (take: 0.02) | median 100: met |
| Java | 1,000,000 a second | 999,841 | 29 | 96 (92 to 1466) | 2762 | 0.91 | p99 500: met in 2 of 3 |
| Java | 10,000 waiters | 1,231,732 | 36 | 225 (224 to 398) | 3040 | 0.67 | p99 500: met |
| Java | 1 waiter | 123 | 39 | 149 (128 to 169) | 302 | 0.04 | median 100: met |
| Java | 1 waiter, 2 cores | 123 | 53 | 145 (103 to 164) | 209 | 0.04 | median 100: met |
| Go | 1,000,000 a second | 999,921 | 99 | 400 (370 to 413) | 787 | 5.51 | p99 500: met |
| Go | 10,000 waiters | 1,221,562 | 110 | 414 (348 to 453) | 629 | 4.47 | p99 500: met |
| Go | 1 waiter | 123 | 54 | 123 (98 to 130) | 148 | 0.05 | median 100: met |
| Go | 1 waiter, 2 cores | 123 | 48 | 104 (94 to 122) | 128 | 0.03 | median 100: met |
| Rust | 1,000,000 a second | 999,701 | 79 | 163 (152 to 429) | 2150 | 1.57 | p99 500: met |
| Rust | 10,000 waiters | 1,225,399 | 92 | 255 (203 to 284) | 612 | 1.17 | p99 500: met |
| Rust | 1 waiter | 123 | 8 | 140 (101 to 166) | 169 | 0.04 | median 100: met |
| Rust | 1 waiter, 2 cores | 124 | 9 | 139 (109 to 140) | 180 | 0.04 | median 100: met |
| Python | 850 waiters | 104,136 | 82 | 373 (366 to 590) | 1287 | 0.92 | p99 1000: met |
| Python | 30,000 a second | 29,992 | 59 | 274 (225 to 418) | 4056 | 1.00 | p99 1000: met |
| Python | 1 waiter | 123 | 43 | 89 (80 to 131) | 132 | 0.03 | median 100: met |
| Python | 1 waiter, 2 cores | 123 | 36 | 123 (94 to 142) | 181 | 0.03 | median 100: met |

On a machine that is short of cores, the p99 in bulk can be milliseconds.

## From `docs/performance/width.md`

Three servers have a core each, and 400 agents of release 0.2.0 share two. Each busy core also runs 16 loops, at the
priority that the daemons were started with.

| busy cores | median | p99 | p99.9 | max |
| --- | --- | --- | --- | --- |
| none | 57 | 72 to 126 | 126 to 138 | 146 to 148 |
| agents' | 57 | 73 | 78 to 120 | 142 to 153 |
| servers' | 72 to 79 | 151 to 202 | 169 to 234 | 210 to 302 |
| both | 59 to 67 | 86 to 106 | 103 to 127 | 138 to 169 |

There was no takeover. Kernel stamps keep the wait for a core out of the round trip.

## From `docs/internals/audit.md`

At commit 05127bf, the 32 seeds from 910001 all passed, two at a time on quiet machines with 8 vCPUs.

Without early release, one busy row takes at most 1 / (2 × half-width) commits a second. With it, busy rows
keep 87% of their rate in the cluster's scope, and 78% in the worst round. Every read then takes a wait longer.

Either way one client makes at most 1 / (2 × half-width) commits a second. That is what limits `uniform`
in the cluster's scope: 64 clients can't exceed 8,300.

**A site's scope costs uniform rows under 12% only with early release,** where the wait passes during the flush.
Otherwise each commit sleeps for about 0.14 ms first, which alone costs 13%. A second run of the whole gave 18%.
With a slower disk or more distant clients, that is a smaller share.

### What limits them

- **The queue** costs 40 to 50 ns for a push, and 22 to 57 ns to take a wait in a large batch. Under load it sleeps 25 µs
  between batches, which is most of the median, and most of the taker's time goes to those sleeps.
- **Go** spends 2 to 4 µs of CPU to park and wake a goroutine, so several threads share the work, and Linux often wakes
  one on a CPU that another holds. The waits allocate nothing, but each collection that the program causes
  scans the 10,000 stacks for 10 to 25 ms.
- **Java's** young collections pause for 5 to 20 ms until the heap has grown. The benchmark warms up for 2 s.
- **asyncio** itself takes 3 µs to resume a task and 9 µs to run a new one, and a wait adds 1.4. So 100,000 a second
  needs tasks that each make many commits.
- **Rust's** figures are on a small executor of two threads. On tokio 1.24, a lone waiter's median is 15 to 44 µs.

## From `docs/comparison.md`

ours](../docs/performance/width.md) on one machine. That bound is no guarantee once the reference is lost: in the orphan mode of
4.3, we saw three servers each take itself for the reference. Since 4.7 that mode first waits 300 s by default, and we
have not tried it. A core of ours answers about as many requests as chronyd on sockets, and [ten times as many by
XDP](../docs/performance/server.md).

**dclock-java** has the same aim as Spanclock, and its clients send a fortieth of our requests. All of them ask the
steerer, so its crash widens them. These half-widths are from three runs of each, with 5 servers and 20 clients on two
cores over loopback, and a drift bound of about 300 ppm. A sync is two requests for Spanclock, and one for dclock-java.

| | syncs every | median, ms | worst second's p99.9 after the steerer's crash, ms | new steerer after |
| --- | --- | --- | --- | --- |
| dclock-java | 4 s | 1.3 | 5.75 to 5.95 | 11 s |
| Spanclock 0.2.0, at that pace | 4 s | 0.62 | 1.23 | 0.25 s |
| Spanclock 0.2.0 | 0.2 s | 0.065 | 0.10 | 0.25 s |
| the same, when a server that hosts ask dies too | 0.2 s | 0.065 to 0.070 | 0.15 | 0.25 to 0.30 s |

| 4 | chrony | 143 to 179 | 275 to 276 | 166 to 185 | 268 to 314 |
| 4 | chrony, `xleave` | 235 to 297 | 332 to 426 | 258 to 268 | 372 to 428 |
| 4 | Spanclock, `poll_ms = 500` | 86 to 89 | 175 to 179 | 67 to 96 | 188 to 205 |
| 8 | chrony | 153 to 173 | 251 to 343 | 162 to 507 | 317 to 690 |
| 8 | chrony, `xleave` | 151 to 189 | 265 to 287 | 169 to 230 | 272 to 482 |
| 10 | **Spanclock, default** | 45 to 46 | 71 to 85 | 49 to 52 | 94 to 99 |
| 16 | chrony | 142 to 152 | 256 to 348 | 187 to 695 | 814 to 1,382 |
| 16 | chrony, `xleave` | 149 to 162 | 246 to 307 | 185 to 204 | 545 to 900 |
| 16 | Spanclock, `poll_ms = 125` | 52 to 54 | 86 to 92 | 54 to 55 | 86 to 100 |

This is the time by which a read and its `spanclock_wait_past` exceed the span's width, in µs. [Waits in
bulk](../docs/performance/waits.md) have their own page.

| half-width | median | p99 | p99.9 | CPU a wait |
| --- | --- | --- | --- | --- |
| 0.1 ms | 4 to 10 | 43 to 46 | 85 to 175 | 53 to 59 |
| 1 ms | 2 | 46 to 60 | 88 to 175 | 129 to 133 |
| 4 ms | 4 to 9 | 50 to 56 | 68 to 132 | 134 to 148 |

## From `docs/performance/quorum.md`

| round trip between sites, plus up to 1/8 | loss | fsync | median | worst |
| --- | --- | --- | --- | --- |
| 0.2 ms | 0 | 2 ms | 227 ms | 251 ms |
| 16 ms | 0 | 2 ms | 303 ms | 326 ms |
| 16 ms | 0 | 2 s | 303 ms | 326 ms |
| 16 ms | 5% | 2 ms | 300 ms | 350 ms |
| 140 ms | 5% | 2 ms | 892 ms | 919 ms |

| the doubtful window | 356 | 350 | 363 | 477 | 786 |
| a scope's name | 428 | 457 | 477 | 787 | 631 |
| an id to text | 30 | 99 | 98 | 158 | 252 |
| an id from text | 83 | 118 | 175 | 261 | 292 |
| an id to a UUID | 4 | 9 | 22 | 80 | 1,180 |
| a timescale to text | 90 | 117 | 114 | 292 | in the reading |

**The aim of 0.5 ms is missed.** A typical second's p99.9 is 0.45 to 0.51 ms, nearly all of it drift between rounds.
The killed servers also answer hosts, so a kill brings more requests, and agents, servers and stamps already fill 27 to
29 of the 32 cores.

## From `docs/performance/stream.md`

In nanoseconds, on one thread: the median of three runs. The aim is that a [writer](../docs/streams.md) adds at most 20 ns to an id.
Go is at that limit, and **Python misses it**: in rounds that alternate with plain ids, they added 17 and 26.

| | C | Rust | Java | Go | Python |
| --- | --- | --- | --- | --- | --- |
| a plain id | 29 | 29 | 47 | 73 | 212 |
| `begin` and `end` | 39 | 38 | 57 | 94 | 212 |
| the same in the worst run | 53 | 44 | 63 | 135 | 378 |
| `watermark` | 33 | 34 | 66 | 390 | 74 |

With 32 threads on one writer, C added 22 ns. With three, Go added 25.
