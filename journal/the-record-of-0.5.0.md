# The record of clients for 0.5.0

A tester who had written none of the code, a model, checked 85b76acd against [the promises](../tests/cases/promises.md).
**No check of order, commit waits, ids, watermarks, epochs or saved changes failed.** Hosts whose clocks all jumped were wrong only within their windows.

## The record

[The load](../tests/record/README.md) drew no small MTUs, dead parallel paths, scattered one-way cuts or flapping links, so `PATHS=1` adds them.
Each of the 17 forgeries that need no UTC made the checker fail.

| level | faults | first seed | runs | reads | episodes | runs with a flag |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | `MORE` | 910000 | 10 | 20 million | 96 | 0 |
| 3 | `CLOCKS`, `CORE` | 920010 | 8 | 9 million | 55 | 0 |
| 3 | `PATHS` with kills, pauses, cuts and disks, held for 6 s | 930000 | 18 | 31 million | 89 | 1 |
| 4 | the same | 940001 | 7 | 7 million | 19 | 4 |
| 4 | `PATHS`, `MORE`, `CLOCKS` | 940011 | 14 | 12 million | 74 | 7 |
| 4 | `cuts.py` | 950001, 950011 | 6 | 12 million | 27 cuts | 1 |

**The wrong guess was that level 4 would fit where level 3 had.** Ten clusters on three cores left the test's own wire up to 94 ms late.
So width at level 4 is thinly judged. Five flagged seeds were played again with a core each, past the faults that were flagged, to tell starvation from bugs.

| seed | flag |
| --- | --- |
| 930005, 940006 | Spans were 5.1 to 6.1 ms, 3 s after all servers returned from a restart of 7 s. That is the price of trusting no disk, without `--down-for`. The manual allows it, and the checker was left as strict as it was. |
| 940005 | **A bug, seen both times:** [a site of two loses one disk](../tests/cases/scopes/site-of-two-loses-one-disk.toml), and its scope waits for an era. The case passes at level 3, with the disk kept, or with three hosts. |
| 940024 | A site of two lost power and one disk, and its scope waited for an era. That is [a stated cost](../spec/scopes.md#what-it-costs). |
| 940002, 940004, 940006, 950002 | Wide spans, refusals, or a failed `status`. None recurred with a core each. |
| 940011, 940013, 940015, 940016, 940017, 940021 | Wide or widening spans, waits, or a failed `status`. Not played again, and not traced. |

Of the 36 runs at level 3, 17 ended with a host still over 4.2 ms, 18 s after the last fault. Nearly all of those had restarted most servers, or all of a site's.

## The cases with which the work began

| subject | right |
| --- | --- |
| wrong answers | 2 of 2. In one, `order` now refuses the input |
| partial failures | 7 of 7 scripts, and 7 scenarios on seeds 1 to 3. Two scripts only ask that a setting exists |
| networks | 5 of 5 |
| own scopes, at level 4 | 2 of 2 scripts, and 19 scenarios on seeds 1 to 3. The cut of six hours stayed within 0.130 ms, of 0.25 |

Two more scenarios cut a site's power, and got `recover --site` 5 s after its return. They fail their own limits, which count the time before the word.
From 8 s after it, on three seeds, one's site was within 0.67 ms, and the other's cluster within 4.43.

## The audit

It ran three at a time on three cores, with the machine's load at 50 to 110. That is too few, and **it should be repeated**. Two of nine runs passed: 960001 and 960004. None of the failures was traced.

| seed | broken |
| --- | --- |
| `small`, 960002, 960003, 960007, 960008 | `heals_in_time`, and in three of them `healthy_width` and `outputs_answer` |
| 960005 | `stranded_refuses`: the host refused, but with error 3 in place of `TOO_WIDE` |
| 960006 | `stays_up`: servers were still up to 10 ms wide after 90 s |

The record covers no UTC, mixed releases, real scale, XDP or PostgreSQL.
