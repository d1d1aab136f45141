# `utc convert` used another era's entry

Two testers, both models, saw this by reading (the rest of K18, and a lead). Without `--timescale`, a stamp up to 5 s beyond an era's entries got that era's offset. After `recover --trust-wall-clocks`
another era can lie that near, with an offset that differs by up to 0.75 s. A compressed day could hide that era, too. It was shown on logs that the product's writer made, and not on a cluster.

**Rule: beyond an era's entries, a stamp is converted only within 2 s, and only if nothing on that side may be another era.** That is another timescale's entry within an hour, or a day that can't be read.

| not taken | why |
| --- | --- |
| Convert only between two entries | It refuses a fresh stamp, and the first and last second of an archive of one day. |
| The same rule for `report` | It lists the timescales that it speaks for, and [must work beside a compressed day](packed-day-before-stops-report.md). |

**Cost.** Such stamps are `unknown` until the timescale is named.

**Left.** An era that began within 2 s of the last entry, and has none of its own for an hour. Servers that restart listen for 3 s, so none can have restarted.

**Tests.** `UtcLog.NoEntryIsUsedWhereAnotherEraMayHaveBegun` and `UtcLog.ACompressedDayHidesNoEraAtMidnight`.
