# Checking the tests that changed since 0.4.0

**Problem.** Rules for credit, eras, steps and `ATTACH` changed, and the judge was rewritten. Each made old tests fail, and whoever changes a rule
is the worst person to say that its tests are still as strict. So a model that wrote none of these changes read every change to a fault test, judge, draw,
planted bug, promise and check of CI. Where reading could not settle it, it broke a copy of the product.

A verdict is *stricter*, *as strict*, *looser by design* (the new rule needs it), or **looser without warrant**.

## Looser without warrant, and made strict again

| change | how it showed | now |
| --- | --- | --- |
| The leeway excused a restart of most servers whether or not `--down-for` followed. 0.4.0 held such runs to the limit after 3 s. | A product that ignores the word passed a run with a restart of 40 s, and seed 271. | A word that covers the restart ends the excuse. That product fails both, the first at 13.6 ms against 4. |
| The check of growth began again at an agent's first page after any unseen step, whatever the page held. | An agent that kept its span, and widened it by 50 ms after a step *back*, passed. | It begins again only if the page has no span. That agent fails. |
| `all-servers-reboot` traded its limit on every read for one on the last second, and kept 15 s to recover. | With 68% of the credit it recovered in 14.4 s, and passed. | 8 s, which is 3 s after the word, and 5 ms at the end. It takes 5.4 s. |
| `short-freeze-and-a-large-step` was dropped as a catcher of `doubt-cleared-by-a-site-with-no-step`, since the hosts' new rule hides that bug there. | No run showed wrong reads from the bug any more. | A twin in which a host steps too has 1,233 reads out of order with it. |
| The swarm draws no site that only votes beside a false `recover`, and no test kept the failure. | The voter obeys, and a working cluster of seven widens past 5 ms. With that site unmasked, the run passes. | The draw stays out. The open case `false-recover-at-a-voter` shows it. |

The first reaches only restarts of processes, as 0.4.0's limit did. After reboots, scenario files alone hold the word to a width.

It also found something. Of seeds 1 to 1,500, seed 1475 now fails: after a true word for a restart of 2 s, hosts have 0.186 ms where the network allows 0.067.
0.4.0 has 0.064 ms there, with no word. It fails with each of eight other seeds for the packets, so it is no chance. The likely cause, not traced, is that a word
gives no credit for two holds. The limit stays, and `seed-1475` is an open case.

## The judge and the swarm

Reading could not show that the new leeway binds all that the old did. So a copy ran both side by side, and compared them at every read of seeds 1 to 600.

| the new leeway, with | seeds in which it bound less, allowed over 20 µs more, or had frames due later |
| --- | --- |
| no excuse for restarts, no partial faults and no voters | 0 |
| the excuse for restarts | 32 |
| partial faults and voters too | 110 |

| change | verdict |
| --- | --- |
| The rule of reach | Stricter. A site that is cut off for 600 s now fails a limit of 5 ms in its own scope, at 188.7 ms. 0.4.0's judge passes it. A site with one running server is no longer bound in its own scope: looser by design. |
| Known widths, and `too_wide` | As strict. Order, containment, growth and overwide reads are checked before either is asked. Without a partial fault, a kind covers only reads that 0.4.0 did not bind. |
| What a partial fault starves | Looser by design, and the widest excuse: the drift over the fault, on every host, with no check of calm widths or of stalls meanwhile. In 82 of the 600 seeds it puts off a frame that was due. It should go with `half-broken-site`. |
| The excuse for restarts | Looser by design. Without it, 13 of 600 seeds fail. |
| The hop to a host's own region, in calm stretches | As strict. The swarm puts no site without servers in a region, so it reaches only voters. |
| The last second counts every read that the leeway binds | Stricter. |
| A wrong host that is narrower than its servers | Stricter: their width must be lawful now. |
| The simulated operator sets wall clocks right, and then trusts them | Looser by design. The swarm now begins an era under slow wall clocks only where it sits the wait out. `Eras.ANewOneBeginsAboveAll...` keeps that scene. The audit sets them right too. |
| No longer path beside a false floor | As strict. The draw is new, and the scene breaks a written assumption. |

## Cases, scenarios and unit tests

| change | verdict |
| --- | --- |
| The five cases of the old credit | As strict, or stricter: 5 s for the command and 3 s to narrow, where they had 12 to 20 s, and all check order. Three twins hold the slew from both sides. The two long stops have no span to narrow, so theirs demand refusals and a countdown. All ten pass. The five fail on a product that ignores the word, and the twins on 0.4.0, which takes credit unasked. |
| Limits on an era's wait, 55 s longer | Looser by design: the saved horizon's step. Limits on the date went from 112 s to 0.1 s. |
| Scenes that needed a lead | As strict. They set wall clocks back, or let 0.4.0 make the lead. Four cases of a second `found` can no longer show stamps going back, but each also demands the refusal. |
| `site-servers-reboot`, from 5 to 11.5 ms | As strict. Only reads that 0.4.0 did not count may pass 5 ms, which `sites_test.cc` holds. |
| The quorum's check of saved payloads | Looser by design. The product no longer says whether they were lost, so any admitted loss after a replaced disk or a `recover` excuses that. |
| PostgreSQL's cases, which repeat a refused `ATTACH` | Looser by design. Without the lock, both cases of a reader still fail. Without its time limit, the subscriber's fails, and the writer's hangs. |
| Ledgers' fixtures, with lists that are complete | As strict: the same verdicts. Those of ids changed with `unique`. |
| Five deleted cases, and the tests of code for 0.1.0 to 0.3.0 | Looser by design; [each has its reason](one-release-beside-this-one.md). |
| New seeds for four open cases | As strict. They were changed to keep a defect showing, not to pass. |
| Planted bugs | `missed-era-ignored` and `missed-horizon-ignored` went with their code. `waited-era-adds-lead` is now caught by the table of decisions, and by no run. |

## Promises and CI

| change | verdict |
| --- | --- |
| Width after a restart; restored disks beside slow wall clocks; `ATTACH` may fail; a step refuses reads without an agent | Looser by design. |
| Frozen sites; copies of servers; disks that can't save | Stricter. |
| `order --doubtful` needs the list of each boot | A new assumption, in place of a fix for `lost_list_hides_a_jump`, which stays open. 0.4.0 kept only the last window, so it promised no more. |
| clang-tidy 22 | As strict. Of the checks that 19 listed, 22 lacks only the analyzer's internal ones, and those of `va_list`, which it renamed. The two that are off for C found nothing in C under 19. |
| Stages | As strict, but for the upgrades from 0.1.0 to 0.3.0. The swarm has the same 300 seeds. |

**Wrong guesses.** I expected the known widths to hide reads that the old judge held, and the twins to read one host only. The comparison found no such read,
and the kit's recorder reads every host.

**Not done.** The other real-time cases, the audit and the record were read, and not played against a broken product.
