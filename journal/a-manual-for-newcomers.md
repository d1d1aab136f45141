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

**Left.** `safety.md` beyond its opening, the table of assumptions in `guarantees.md`, and `internals/hosts.md` still read as they did. *Floor*, *witness* and *claim* still have several meanings.
