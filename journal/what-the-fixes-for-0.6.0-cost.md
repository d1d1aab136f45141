# What the fixes for 0.6.0 cost in reads and commits

Each benchmark ran three times on each commit, in turn, on 32 virtual cores of an AMD EPYC. That machine's host was busy in four of the six runs of reads and commits, so small differences mean nothing.
[The lab's widths](no-transmit-stamps.md#the-cost-measured) were measured apart.

| `./dev bench` | figure | 1dc72ef2 | a2a97bc4 |
| --- | --- | --- | --- |
| `read` | `spanclock_now`, ns | 32.1, 32.2, 27.0 | 31.7, 28.5, 28.2 |
| | `spanclock_next_id`, ns | 33.9, 36.5, 29.1 | 35.3, 29.5, 29.1 |
| | `spanclock_wait_past`, already past, ns | 29.6, 29.4, 29.1 | 33.4, 29.6, 40.1 |
| `agent --seconds 2` | private kB | 176, 176, 176 | 192, 192, 192 |
| | cold start, ms | 7.71, 7.67, 7.68 | 7.66, 7.67, 8.24 |
| `postgres --repeats 3 --scopes site --skews uniform` | commits a second | 18,284, 19,775, 21,378 | 15,406, 21,666, 19,376 |
| | half-width under that load, ms | 0.04, 0.05, 0.05 | 0.08, 0.07, 0.07 |

Two costs are clear: 16 kB for the agent's file, and about 25 µs of half-width on a loaded machine. We put the second down to giving up transmit stamps, but didn't time that alone.
`order` and remote reads were not timed.
