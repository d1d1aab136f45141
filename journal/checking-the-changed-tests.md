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

# The second check: own scopes

Another model, which wrote none of them, read the changes to existing tests in c6f3661c and since 5bc82b28, and the pacer's tests in 6fb63d44.
It also read the proposal to found clusters at level 4, which has not been merged.

## Looser without warrant

| change | how it showed | now |
| --- | --- | --- |
| The timetable's test gave a passing fault 8 s, where the pacer's gave a burst 3 s. Three tests of queues that must slow nobody went too. | A capacity that doubles in 3.5 s passed all 11 tests, and so did one with no allowance for noise. | The old scenes are back, and fail those two. The burst ends after 2.3 s. Only a loss of 30%, which is a new scene, needs more: 4.1 s. |
| CI plays seeds 1 to 300 at level 3, but 301 to 400 at level 4. | Of seeds 1 to 100 at level 4, 23 and 57 fail, on width. Neither had a case. | Both are open cases. Level 4 still has a third as many seeds. |
| The proposal drops two open cases and their known issues, since they pass at level 4. | Both still fail at level 3, where a cluster may stay. | They stay open. The proposal must keep them, with `feature_level = 3`. |
| About 260 fault files name no level, so the proposal moves them to level 4. Only the scopes' and the regressions are also played at 3. | By reading. | The proposal should play them at both. That takes over four more minutes of one core. |

## Looser by design

A copy of the judge without the first two excuses played level 4's seeds from 1 until it was stopped, soon after 178. Each excuse decided one seed.

| change | what it lets pass |
| --- | --- |
| Hosts get 3 s to hear of an era that follows ties (a830d3ae). | Three reads of 39 ms in seed 71. The judge ends the old era's excess when the *steerer* has the new one, which no host can know at once. But it binds no read for those 3 s, where keeping the old excess would do. |
| A scope's wait is excused when `status` names a word, and not only when it counts down (a6ca645b, whose message doesn't say so). | 1,631 refused reads in seed 178, where a region's restarted voters wait for a silent one. The guarantees' first exception has that, and the cluster's judge always did. |
| The hosts' vote waits 800 ms in the tests, not 400, and only the site's own hosts fill a sample (6a45d0ee). | A later first count. The fixtures are reset between scenes since votes now last, and three new tests hold that. |
| At level 4, hosts beside a stray may be 300 µs wide, not 150, and the stray is wrong in the cluster's scope alone (49115961). | Level 3 keeps the old test whole. |
| The pacer slowed hosts within 100 ms of a long queue (6fb63d44). | The timetable judges every two periods, and has no pace by then. |
| In the proposal, the small audit may take 900 s, not 600. | Its story has four waits for an era. No limit on a read changed. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| c6f3661c | Stricter. The hop that the limit gains reaches only hosts that were not bound before. |
| `bridging-site-is-cut-off`, taken out in c2ec02a1 | It should have been an open case. But 9b5e4905 mended the cause and brought it back unchanged, and it passes at both levels. |
| An agent's restart in `earlier_windows_are_lost` (eb8b793c) | The same seven answers. The old case assumed a bound on how far back a window reaches. Nothing in it now fails a first window that reaches too far; the stamp between the jumps holds the second. |
| The upgrade's floor, from 1 to 0.1 µs (fb662d8c) | The old test was wrong: its floor was false. The floor is there only to be stored and carried. |
| `TIE_IGNORES_DISKS` needs `ENDED_ERA_GOES_ON` beside it (d5d23eea) | The new rule covers the old. Each fault alone gives no error at those values, in 352,151 and 360,685 states, so the pair does show the tie's rule. |
| `late-survivor` is cut off 3 s longer | Changed to catch its planted bug. The old timing passes too. |
| `status_names_a_useless_word`; the judge's tests that name level 3 | The new branch demands 5 ms within 3 s. The terms that those tests check exist only at level 3. |
| Open cases with new seeds, or that name level 3; planted commands that do | Changed to keep a defect showing. Five of the open seeds fail at level 4 too. |
| Two planted bugs are caught by direct tests (e25e0496) | Their scenarios are still played, but no run shows harm from those bugs. |
| Era numbers that fall, refusals beside narrow servers, needless waits of a scope, lost power in a cut | Stricter. No draw was dropped. |

**Wrong guesses.** I expected the 8 s to hide a slower timetable, and the model's new pair of faults to be found by its second alone. Neither was so.

**Not done.** Real-time cases, the audit and the planted bugs were read, and not run.
