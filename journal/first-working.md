# The first working version

Tag `first-working`, commit `cb47d1be041b`. Later versions are measured against it.

`spanclock-lab run scenarios/metro.toml` on a 32-vCPU AMD EPYC KVM guest, one run: 48 server processes,
20,000 agent processes, 2,998,534 stamps a second.

| figure | value |
| --- | --- |
| reads checked, violations | 194,908,036, none |
| half-width: median, headline, max | 0.237, 0.997, 1.397 ms |
| takeovers, time without a frame | 4; 273 to 323 ms |
| hosts' requests | 201,000 a second; 101, 103, 120 and 85% of that in the second after each takeover |
| commit wait: median, p99, p99.9 | 0.50, 2.96, 6.24 ms |
| CPU seconds in 60 s: servers, agents, stampers | 305, 807, 178 |
| fsyncs | 31 a second over all servers |

The guest's CPUs waited 392 s in all for their host during that run, which is where the tail and the
uneven request rate came from. `one-site.toml` on the same commit: median 0.078, headline 0.148, max
0.166 ms, and requests at 101 to 102%.

The plan was to start with a single anchor. We wrote the check once, for a row per site, rather than
twice, so this version already has an anchor per site, and pins that hold.
`anchor-per-site.md` and `holds.md` measure each against its absence instead.

## Against commit db11d81

Figures are in µs, and a range covers three runs on an idle 32-vCPU AMD EPYC KVM guest.
The two ran in turn on two geographies that nothing was tuned to. Each has 4,000 agent processes and 500,000
stamps a second, and loses its steerer twice and an anchor once. The two scenarios ran side by side, on 16 cores
each. Every run passed.

```sh
git worktree add ../old cb47d1b && (cd ../old && ./dev build)
for seed in 19224 19493 19748; do
  for build in ../old/build build; do    # and campus.toml on cores 16-31
    taskset -c 0-15 $build/bin/spanclock-lab run bench/scenarios/detour.toml --seed $seed --json report.json
    bench/lab/table.py --costs report.json
  done
done
```

| | detour: first | now | campus: first | now |
| --- | --- | --- | --- | --- |
| the widest site's median | 1,630 to 1,647 | 1,589 to 1,593 | 135 to 144 | 104 to 108 |
| headline | 1,720 to 1,794 | 1,630 to 1,667 | 257 to 328 | 163 to 190 |
| commit wait, p99 | 3,432 to 3,547 | 3,236 to 3,310 | 452 to 698 | 301 to 344 |
| a steerer's crash added | 9 to 108 | 45 to 58 | 12 to 44 | 7 to 57 |
| hosts' requests, thousands a second | 40.3 | 40.5 to 40.8 | 40.2 to 40.3 | 40.6 to 40.7 |
| control packets a second between sites | 1,487 to 1,509 | 6,401 to 6,432 | 467 to 468 | 1,328 to 1,332 |
| fsyncs a second | 12.2 | 15.2 | 5.8 | 7.2 |
| servers' CPU seconds in 25 s | 29 to 37 | 34 to 40 | 23 to 29 | 24 to 27 |
| agents' CPU seconds | 55 to 69 | 60 to 70 | 54 to 69 | 59 to 69 |

The present version is narrower in every run, by 31 to 58 µs at the widest site's median. It sends three to four
times as many control packets between sites, and makes a quarter more fsyncs.
