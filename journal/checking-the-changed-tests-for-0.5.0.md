# The last check of changed tests and promises before 0.5.0

**Problem.** [Two earlier checks](checking-the-changed-tests.md) each saw a part of the changes. A model that wrote none of them read
the whole difference from 0.4.0 (2d9f6db) to 85b76acd in the guarantees, the judge, the leeway, the swarm's old draws and the audit,
and every change to a test after 88896305. Faults were planted in a copy, each behind its own switch. The machine was busy.

No test was changed as a result. Two promises had become weaker with no word in the changelog, which now has both.

## Promises

| change | verdict | did the changelog say so? |
| --- | --- | --- |
| Restored disks beside slow wall clocks | **Weaker.** The assumption gained a clause, and the unwritten margin of 1,131 s went. With old disks, no host's time, wall clocks set back by 10 s and the operator's word, 0.4.0 passes, and 0.5.0 has 2,714 reads out of order. At 1 s both pass. That scene broke 0.4.0's written assumption too. [It was a choice](eras-keep-the-date.md). | No |
| Hosts that are wrong alike need be only half of those heard, not most | **Wider as written.** With two sites of six hosts, and one site's 50 ms wrong, 0.4.0 fails 14 of 20 seeds and 0.5.0 fails 16. With one site and half of 6, 8 or 40 hosts wrong, both pass. So no loss was measured. | No |
| Width after most servers restart; a step refuses reads where no agent runs; `order --doubtful` needs every list; eras that 0.4.0 began | Weaker, by design. | Yes |
| Wrong answers may also come from known issues; a small jump may get no window | 0.4.0 admitted both. But the second was an open bug there, and is now a limit of the promise. Its case stays open. | Nothing to say |
| The terms and the assumption for level 4 | New, and they apply only there. | Its costs in width, but not its assumption |
| The rule of reach, frozen sites, stalled disks, copies of servers | Stricter. | |
| UTC "while most references are right"; the alarm for a beaten floor | As strict. The exact words are on the linked pages. | |

## The judge and the swarm

| change | verdict | evidence |
| --- | --- | --- |
| 3 s after a scope's new era (level 4 only) | **Weakened**, and the guarantees list no such exception. It needs a scope that had cause to lose its time. | Without it, seed 71 fails with 4 reads, the first of 39 ms. Refusals planted for 2.9 s after that era pass, and for 3.3 s fail. |
| A scope's wait is excused while `status` names a word (level 4 only) | Rightly changed: it is exception 1, as in 0.4.0. | Without it, seed 178 has 1,631 refusals. A word that is named beside three hosts that can read still fails the run, by reading. |
| An era's number may fall after lost disks and a clock set back (level 4 only) | The check is new, but its excuse is too wide: any backward jump counts, even of a host's counter. | By reading. |
| These three together | None decides a seed that CI plays. | Seeds 301 to 400 pass without the first two, and without the third. |
| Draws | None was dropped. New kinds take 30% of the reboots of all servers, some gray servers, and up to 40% of the unmasked sites. | 0.4.0's own scenarios for seeds 1 to 300 were played on 0.5.0 with its judge: 298 pass. Seeds 11 and 84 show only `cut-off-scope`, in reads that 0.4.0 did not bind. |
| The leeway for restarts; 55 s more for an era's wait; no check of stalls during a partial fault | Rightly changed, as the first check found. Partial faults are new. | By reading. |
| `harrowgate-scopes` expects `cut-off-scope` | As strict. Its limits are the same, and it sets aside only reads of a site without the cluster's majority. | At a 200th of the hosts, with the test's limits, it passes. A poll of 1 s fails all three headline limits. |

**The tightening that was tried.** The second check proposed to keep the old excess for those 3 s, in place of binding nothing.
That passes seeds 71, 178 and 301 to 400. But it also passes the refusals planted for 2.9 s, so no gain could be shown, and it was left out.

## Other tests

| change | verdict | evidence |
| --- | --- | --- |
| `era-from-a-backup` trusts wall clocks, and limits the lead | Rightly changed, and stricter on the date. | `new-era-at-once` fails it with 5,678 reads out of order. 0.4.0 fails it with a lead of 1,111 s. |
| The audit gives the second flag, and moves wall clocks 100 s ahead before a wait | Rightly changed. Without that move, the saved horizon would hide a count that ends early. | By reading. |
| The audit sets slow wall clocks right after 2 s | Rightly changed, since no era may now begin under them. It no longer plays the second flag beside slow clocks. | By reading. |
| `linking-site-returns` has seed 28, not 31 | As strict: it is an open case, reseeded to keep failing. | 28 fails at 3.05 times what the network allows, and 31 passes. |
| `one-sites-hosts-decide` also shortens a second wait | As strict. | The first edit alone fails three `HandingBackAcrossSites` tests, and the second alone none of those. The scenario needs both. |
| `scope-has-one-era-twice` also skips `may_share_era` | **Weakened.** It no longer shows that the test of `resumed_in` in `ScopeSteerer` is needed. | Each edit alone passes, the first with 60 other seeds too. Both together give a wrong span. So the scenario guards the outcome, but not that rule. |
| `QueuesAndARisingPace…` was replaced | Rightly changed: the rule for a rising pace went, and an allowance took its place. A paced host may now send six early rounds in a row. | No allowance fails `APacedHostTakesNoMore…`. No wait for round trips fails `QueuesLeaveNoRoom…`. |
| `flood_onset` begins with a storm of 1 s | As strict: the same request, rates, limit and guard against a weak storm. Its wait for a request still has no deadline of its own. | By reading. CI's run had 9.1 times the capacity, and 0.23 ms. |
| Sanitized tests get 1,800 s, not 900 | Rightly changed. It only guards against hangs, and the longest takes 1,086 s. | CI's times. |
| Two twins of open cases went; two open seeds came; a fixture of `Inheritance`; a longer lead for `global.toml` | As strict. | By reading. |

## Why the sanitized tests are slow

The simulator takes about ten times as long under ASan and UBSan. The profile of `one-sites-hosts-jump-alike` is flat: recording the stacks
of allocations takes 9%, allocating fake stacks 10%, and no function of ours over 1.5%. Each option ran three times, in turn, with the same digest.

| option | CPU s | without it |
| --- | --- | --- |
| `malloc_context_size=2` | 9.1, 9.5, 9.9 | 8.7, 11.2, 10.7 |
| `malloc_context_size=0` | 9.0, 9.3, 11.0 | the same |
| `detect_stack_use_after_return=0` | 6.9, 6.3, 7.8 | the same |
| `-O2` for `-O1`, in a run half as long | 6.1, 4.8, 4.4 | 6.1, 4.3, 4.4 |

Only the third gains more than the noise, about 30%, and it drops a check. So none was taken.
`two-reboot-late-in-a-cut` alone takes 1,086 s of a round of 1,109 s, so a gain in other tests would hardly shorten that round.

**Wrong guesses.** I expected `-O2` to pay, and 0.4.0's draws to fail often under the new rules for eras. A first timing made
`malloc_context_size` look twice as fast, because its baseline ran under the profiler.

**Not done.** The audit and `flood_onset` were not run. The three new files of draws were not read whole.
