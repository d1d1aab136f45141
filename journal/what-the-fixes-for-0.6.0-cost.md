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

## Widths

Later, packet stamps came to [allow for every slew](bugs/steps/slews-that-cancel-misplace-a-stamp.md). `./dev bench read` and `./dev bench lab one-site harrowgate` ran in the same way, with a fresh seed each time.
The second commit has all other fixes until then too.

| figure | 1dc72ef2 | 002c966f |
| --- | --- | --- |
| `spanclock_now`, ns | 28.3, 27.4, 26.8 | 28.1, 28.1, 28.2 |
| `spanclock_next_id`, ns | 29.5, 29.0, 29.1 | 27.6, 27.9, 28.7 |
| one-site, median half-width, ms | 0.051, 0.050, 0.052 | 0.078, 0.079, 0.076 |
| one-site, headline | 0.103, 0.094, 0.104 | 0.134, 0.137, 0.133 |
| one-site, median commit wait | 0.11, 0.11, 0.11 | 0.18, 0.18, 0.17 |
| Harrowgate, headline | 4.391, 4.276, 4.227 | 4.473, 4.489, 4.440 |
| Harrowgate, widest | 4.444, 4.368, 4.297 | 4.604, 4.610, 4.525 |

So a half-width is about 0.03 ms wider in one site, and Harrowgate's headline 0.2 ms. It stays under the promised 5 ms. Both scenarios now miss their own tighter limits, which we left as they were.

`harrowgate-lan`, which had 4.6 to 4.7 ms on an idle machine, is nearest to the promise. It ran on a guest whose cores waited 35 to 869 s a run for their host, and both commits passed 5 ms in every run.
Its headline was 7.01, 5.47 and 5.70 ms at 1dc72ef2, and 6.39, 5.75 and 5.96 at 4da5c12a. So we don't know whether it still keeps 5 ms on an idle machine.
