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
