# A manual for newcomers

**The problem.** Each fix had added a clause to the manual, and each limit on length was met by compressing. Nouns became "one" and "those", and rules lost their reasons.
The README had 4,120 words, most of them known issues, and its first screen defined six terms. No page for users named Raft. A model's review found this; no reader has tried the new text.

**What changed.**

- The known issues have [a page of their own](../docs/known-issues.md), which `tests/cases/run --open` checks. The README has about 900 words. It gained two ways to a wrong answer that only the assumptions had named: restored voters, and restored memory.
- Each rewritten section states its problem, then its rule, and names who acts. The glossary sets each term beside NTP's or Raft's.
- What older nodes can't do moved from seven pages to one table in [upgrades](../docs/upgrades.md#older-nodes-and-libraries).

**Options.**

| option | result |
| --- | --- |
| Replace all 25 private words with the field's | Not done. `status`, the metrics and the code still use them, so the manual would have differed from what a user sees. The glossary translates them instead. |
| Cut corner cases to make room | Little was cut. Nearly every corner case is a limit that still holds, so most became a list or a section of their own, and the rewritten pages are longer than before. |
| Keep all four of the README's figures | Three are enough for a first screen. The page on separate machines has the crowded site. |

**Checking the rows.** Five cases that were listed as open passed in the simulator once leases were in, and left the list. One of them, `site-that-reboots-in-a-cut-refuses`, passes
although the site still has no time until the cut heals: the judge doesn't ask for time then. So that limit keeps a row, with no case.
A sixth, `replacing_a_dead_server_ends_the_sites_scope`, ended right three times of three on real processes, and left too.
Two rows had no case and described only feature level 4, and were deleted. Two sentences still said that a site which is cut off widens in its own scope, in `how-it-works.md` and `deployment.md`.

## A second pass

A model [deployed two regions from the manual](two-regions-from-the-manual.md), and then read every page but the safety argument and the measurements.
It ran the commands of the pages on deployment and configuration, and compared the manual's options, alerts, errors, metrics and JSON keys with the programs'. Those had one stale entry: a header for a channel that is gone.
The PostgreSQL, Kubernetes, XDP and UTC pages were only read.

| problem | what changed |
| --- | --- |
| Five cells of the guarantees had over 50 words, and one had four conditions in two sentences. | Three assumptions became sections, with the problem first. `tests/docs/check_prose.py` now fails on such a cell, and on an old release's number. |
| The changelog had grown by a line for each commit. It listed large fleets twice, and fixes to features that are new in the same release. | It compares only the two releases. It gained three rows for those who read a site's scope: the 13 s of refusal, the steps of its time, and its voters. |
| The extension's versions 1 to 4 ran through the page on PostgreSQL. | They moved to the page on upgrades. |
| *Witness* was a clock and a site, *oscillator* a crystal and a run of a counter, and *floor* a delay and a bound on an era. *Word* and *claim* were one thing. | The manual says tie-breaker, run, lower bound and claim. |
| The guarantees left out two things that the code did by design. | They now say that a host falls back from a lease at once, and that a region which is made again refuses reads for 15 s. |

**Left.** *Margin*, *seed*, *offset* and *claim* each keep a second meaning, because an option or an output uses it: `margin_ns` and `--margin-ms`, a simulation's seed, the offset from UTC, and a ledger's claimed order.
Messages and the code still say *word*. The pages grew again, since nearly every corner case is a limit that still holds.
