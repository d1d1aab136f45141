# Measuring 0.5.0

Many of the manual's figures predated the release, so we ran them again on 32-vCPU AMD EPYC KVM guests that ran nothing else.
No scenario had a read out of order, or one that a healthy host refused.

## In turn with 0.4.0

Full size, default settings, seeds 31 to 33, and each commit's own lab. These are headlines in ms, and bold ones miss a limit.

| | 2d9f6db | 17d43681 |
| --- | --- | --- |
| harrowgate | 4.211, 4.162, 4.227 | **4.276**, 4.162, **4.260** |
| its agents' CPU, s | 757, 701, 732 | 804, 778, 803 |
| harrowgate-scopes | 4.227, 4.145, 4.145 | 4.170, 4.194, 4.243 |
| its region | 0.413, 0.409, 0.408 | 0.428, 0.414, 0.456 |
| its sites | **0.185**, 0.140, 0.133 | 2.040, 2.052, 2.032 (**0.187** as judged) |
| one-site | 0.111, 0.102, 0.116 | 0.105, 0.098, 0.099 |
| a million hosts | **0.571, 0.709, 0.659** | **1.010, 1.253, 1.004** |
| their million requests a second | 1.82, 1.86, 1.83 | 1.66, 1.51, 1.55 |
| CPU seconds that the hypervisor withheld from the round | 30, 1, 7 | 4, 24, 19 |

- A million hosts got worse, and the aim of 0.35 ms is far off. The agents make 14% fewer requests with about the same CPU.
  Our guess is that dearer rounds cause this and Harrowgate's misses. We traced neither.
- The sites' figures are probably not comparable: the new report includes the site that is cut off. We did not run 0.4.0 under the new judge.

## At 85b76acd alone

Its `src/` differs from 17d43681's by a comment.

- A million hosts, on another guest: **1.077, 1.047, 0.948**.
- Harrowgate-scopes at level 4: the cluster 4.260, 4.186, 4.194; the region 0.474, 0.412, 0.425; the sites **0.457**, 0.154, 0.161.
- `bench busy`: 1.36, **2.34** and **2.63** times the idle width, against a limit of 2.
- `bench waits`: Java (1,527 µs), Rust (684) and Go's 10,000 waiters (580) each missed a p99 of 500 in one run of three.
- `bench replies`, times chronyd, on one core: sockets 1.01 on loopback and 0.62 on veth, AF_XDP 1.38, the kernel 10.1 (6.0 to 12.1), and 10.4 niced.
  Earlier they were 1.1, 0.9, 1.9, 10.3 and 12.4, but not in turn with these.
- `bench commands` failed three times of three, since `status --check` exited with 4. The script discards the reason.

## Not measured again

The server on several cores and under floods, harrowgate-lan, harrowgate-jersey and the simulator's table stay in the manual, marked. These left it:

| scenario | median / headline / max, ms | commit wait: median / p99 / p99.9, ms |
| --- | --- | --- |
| metro | 0.470 / 0.596 / 0.634 | 0.95 / 1.07 / 4.83 |
| harrowgate-all-wait | 2.548 / 2.646 / 2.694 | 5.11 / 5.28 / 5.37 |
