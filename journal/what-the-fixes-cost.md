# What the fixes cost

Release 0.3.0 (fb7660a) and the fixes for 0.4.0 as of daaf550 ran in turn, on 32-vCPU AMD EPYC KVM guests that ran
nothing else but shared their hosts. The clock source was the TSC.

**Harrowgate failed its limits on width in four of six runs at daaf550, and in one of six at fb7660a.** [That was
traced and fixed](bugs/steering/lean-widens-harrowgate.md), and it [passed again](#again-at-862a6cf). Reads and ids cost
what they did. `spanclock_read_all` takes 26% longer, and UTC is about 18 µs wider.

## Harrowgate

At full size, with seed 1. The limits are 4.25 ms for the headline and 5 ms for the maximum. No read was out of order.
The wait is how long the guest's vCPUs waited for the host's. On the first guest it covers the other benchmarks too.

| guest | fb7660a: median / headline / max, ms | wait, s | daaf550: the same | wait, s |
| --- | --- | --- | --- | --- |
| first | 3.596 / 4.186 / 4.218 | 20 | 3.596 / **4.293** / 4.334 | 16 |
| | 3.596 / 4.194 / 4.246 | 11 | 3.613 / 4.186 / 4.247 | 39 |
| | 3.604 / 4.243 / 4.282 | 40 | 3.604 / **4.276** / 4.302 | 12 |
| second | 3.629 / **6.898** / **8.128** | 299 | 3.613 / 4.227 / 4.280 | 13 |
| | 3.596 / 4.178 / 4.205 | 2 | 3.629 / **4.915** / **5.685** | 98 |
| | 3.596 / 4.162 / 4.197 | 1 | 3.645 / **4.964** / **5.229** | 257 |

The three large misses came with the three long waits. The two small ones did not. In runs that waited 40 s or less, the
headline's median is 4.186 (4.162 to 4.243) before and 4.252 (4.186 to 4.293) after. So the fixes may have added about
0.07 ms, but nine runs with overlapping ranges don't settle that, and no cause was looked for.

## The rest

Medians and ranges of three runs, on the first guest. Calls are on one thread unless a row says otherwise.

| | fb7660a | daaf550 |
| --- | --- | --- |
| `spanclock_now`, ns | 27.8 (27.6 to 27.9) | 27.6 (27.3 to 27.7) |
| `spanclock_next_id`, ns | 28.9 (28.7 to 29.2) | 28.6 (28.6 to 28.8) |
| `spanclock_next_ids`, for 16, ns | 34.1 (34.1 to 34.5) | 33.7 (33.7 to 34.3) |
| `spanclock_read_all`, ns | 387 (386 to 387) | **487** (486 to 494) |
| `spanclock_now_utc`, ns | 65.2 (65.0 to 68.2) | 67.4 (67.0 to 67.5) |
| `spanclock_now` on a software clock, ns | 225 (225 to 225) | **324** (323 to 325) |
| `spanclock_now_monotonic`, 32 threads, ns | 87.4 (86.6 to 87.8) | **93.1** (92.5 to 93.8) |
| `spanclock_next_id` after 5 ms asleep, ns | 4,919 (4,799 to 5,069) | **5,470** (5,180 to 6,101) |
| Java: a span, ns | 41 (41 to 41) | 40 (40 to 40) |
| Java: an id, ns | 46 (46 to 47) | 45 (45 to 46) |
| Java: 16 ids, ns | 69 (69 to 69) | 69 (67 to 80) |
| Java: UTC, ns | 87 (86 to 87) | 85 (85 to 86) |
| UTC's half-width: median, µs | 115 (113 to 117) | **133** (119 to 137) |
| the same: p99.9, µs | 168 (161 to 169) | **183** (165 to 199) |
| its target: median, µs | 136 (135 to 137) | 134 (128 to 135) |
| PostgreSQL with no stamps, commits a second | 27,115 (25,619 to 28,214) | 25,449 (24,432 to 27,647) |
| in a site's scope, commits a second | 22,253 (22,087 to 23,530) | 20,488 (20,281 to 21,575) |
| that scope's cost, against the same round | 17% (17% to 18%) | 17% (15% to 21%) |
| `read_at` in that scope, ms | 2.92 (2.90 to 2.93) | **3.70** (3.07 to 4.20) |

PostgreSQL's rate fell by 8% with stamps and by 6% without, so these short runs show no added cost for a commit.
UTC's median was 2 µs over its target in one run at daaf550.

## Again, at 862a6cf

After the second set of fixes, on another such guest. Medians and ranges of three runs, in turn. No run waited for the host for over 12 s.

| | fb7660a | 862a6cf |
| --- | --- | --- |
| Harrowgate: runs that passed | 3 | 3 |
| its median, ms | 3.596 (3.596 to 3.604) | 3.604 (3.604 to 3.613) |
| its headline, ms | 4.170 (4.162 to 4.211) | 4.194 (4.194 to 4.243) |
| its maximum, ms | 4.217 (4.198 to 4.269) | 4.277 (4.264 to 4.300) |
| `spanclock_now`, ns | 27.6 (27.5 to 28.0) | 27.8 (27.7 to 27.9) |
| `spanclock_next_id`, ns | 28.7 (28.3 to 29.3) | 28.6 (28.5 to 28.7) |
| `spanclock_read_all`, ns | 391 (387 to 395) | **481** (480 to 482) |
| `spanclock_now_utc`, ns | 65.0 (64.7 to 65.1) | 66.4 (66.4 to 66.6) |
| `spanclock_now` on a software clock, ns | 225 (224 to 226) | **315** (314 to 342) |
| `spanclock_now_monotonic`, 32 threads, ns | 87.8 (87.3 to 89.4) | **95.4** (92.7 to 100.5) |

So the second set added nothing that shows in reads. Harrowgate's margin is thin: one run was 0.007 ms under its limit.
Java, UTC's width, PostgreSQL and `status` were not timed again.

## Again, at b733d2c

After the fixes to long frames, the pacer and the scope offset, in the same way. No run waited for the host for over 6 s.

| | fb7660a | b733d2c |
| --- | --- | --- |
| Harrowgate: runs that passed | 3 | 3 |
| its commit wait: median / p99, ms | 7.209 / 8.274 in each | 7.209 / 8.274 (8.258 to 8.274) |
| `spanclock_now`, ns | 27.6 (27.6 to 27.6) | 27.7 (27.7 to 27.7) |
| `spanclock_next_id`, ns | 28.5 (28.5 to 28.9) | 28.6 (28.6 to 28.8) |
| `spanclock_read_all`, ns | 390 (388 to 391) | **482** (482 to 483) |
| `spanclock_now_utc`, ns | 65.1 (64.8 to 65.5) | 66.2 (66.2 to 66.3) |
| `spanclock_now` on a software clock, ns | 225 (224 to 232) | **324** (323 to 324) |
| `spanclock_now_monotonic`, 32 threads, ns | 88.0 (84.1 to 91.4) | 92.7 (88.8 to 94.1) |

So these added nothing either. Harrowgate's widths were not kept, only its verdict.

## Again, at 28162b3

After the last fixes, in the same way. Harrowgate ran alone on a second guest, where no run waited for the host for over 1 s.

| | fb7660a | 28162b3 |
| --- | --- | --- |
| Harrowgate: runs that passed | 3 | 3 |
| its worst site's headline, ms | 4.162 (4.162 to 4.170) | 4.178 (4.178 to 4.227) |
| its maximum, ms | 4.188 (4.184 to 4.212) | 4.227 (4.214 to 4.265) |
| `spanclock_now`, ns | 28.2 (27.6 to 33.3) | 27.9 (27.7 to 28.6) |
| `spanclock_next_id`, ns | 29.5 (28.2 to 37.6) | 28.9 (28.7 to 29.2) |
| `spanclock_read_all`, ns | 392 (387 to 395) | **505** (504 to 510) |
| `spanclock_now_utc`, ns | 66.0 (65.1 to 66.2) | 67.1 (65.8 to 67.6) |
| `spanclock_now` on a software clock, ns | 226 (224 to 227) | **342** (340 to 373) |
| `spanclock_now_monotonic`, 32 threads, ns | 90.4 (89.0 to 90.4) | **101** (97.1 to 130) |

So the last fixes added about 20 ns to the slow way of reading. On the first guest, which gave the reads, Harrowgate ran after them. There it could not be made in two runs of
each commit (exit code 2; the message was not kept). The third failed at fb7660a, on growth and refusals, and passed at 28162b3.

## Commands

```sh
./dev bench read reads
bench/run languages java
bench/run utc 8
bench/run postgres --scopes site --skews uniform --repeats 3 --seconds 2
build/bin/spanclock-lab run scenarios/harrowgate.toml --quiet --json h.json
```

## Not measured

Other scenarios and seeds; a million hosts; a server's replies a second and memory; the
benchmarks of commit waits; remote reads; Rust, Go and Python; clock sources other than the TSC; UTC with a distant or
slowly polled reference; and PostgreSQL with busy rows, early release or the cluster's scope.
