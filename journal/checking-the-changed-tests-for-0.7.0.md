# Checking the changed tests for 0.7.0

CI now [plays a late check again](ci-in-two-lanes.md), and the simulator [plays sites on threads](sites-in-parallel.md). Either could hide a wrong answer.
A model that had written none of this read the changes, and planted failures to see whether they got through. Other models later judged [the tests that other work changed or deleted](#every-other-changed-test). The last audit accounts for [every such file](#all-292-files), and ends with [what is still weaker](#what-is-still-weaker).

**Verdict.** Three kinds of wrong answer could be played again as if they were late. They are mended. The rule on stalls is weaker than it sounds. The simulator is as strict as it was.

## Wrong answers that counted as late

It read each case and test that is marked as late or wide. No limit had changed, and each check of order that a case made itself was still a check of order. But in 0.6.0 a check of width also caught whatever had *caused* the width.

| planted | before the mend | now |
| --- | --- | --- |
| An agent aborts once, in a case that judges only its host's width | The case was late, was played again, and **passed** | Wrong. `verdict` looks at how each daemon has ended |
| A host's clocks jump in a late case, and the recorder counts 371 reads out of order | The case was late, and was played again | Wrong. `verdict` asks the recorder |
| The merger loses an acknowledged event in `refused_writers_stop_the_stream` | By the case's code, the event counted as held up, so the case was late | Wrong |

`verdict` asks about crashes and order only if the case is late, so each such case ends as it would have in 0.6.0. Asking always would be stricter, but some cases crash a process or break order on purpose.

Four more cases judge a width or a timeout, and are now marked: `name_gains_ipv6_address`, `remote_site_read_times_out`, `remote_region_read_times_out_beside_a_dead_server` and `many_admins_livelock`. Any other error in them is still wrong.
Cases that count refusals stay unmarked, as do the lab's own verdicts, the demo and the upgrades. Their exit status doesn't say why they failed.

## The runner

| question | finding |
| --- | --- |
| Does every test still run? | Yes. Each of 3,553 tests is due in the release build or under UBSan, and no two share a name. The swarm has the same 700 seeds. Eight tests of 0.6.0 are gone by name, all by changes to the product. No planted bug or model is gone. |
| What runs less often? | 706 long simulations run under UBSan, and no longer in the release build. 68 of them were also drawn for ASan. |
| Can a failure be played again? | Not with a stall of 50 ms and any of these, each planted: a signal, a hang, a hang that exits 75 when it is ended, a missing program, or exit 75 beside a sanitizer's report. |
| Is the second try the last? | Yes. It fails if it is late again, or wrong. |
| Does a run that checks nothing fail? | Yes: with a stage that lists no checks or can't list them, a test that skips itself, or a runner that is ended early. |
| Are open cases held to their complaints? | Yes. A late one counts as its known failure only if its last line matches. |
| Does the analyzer follow headers? | Yes. It skipped 37 of 736 sources, and by the compiler's own lists none of those includes a changed file. It doesn't notice changed compiler flags. |
| Does `./dev test` work on two cores? | For the 15 tests that were tried, among them the audit, which asks for eight cores. The whole was not run. |

These are left:

- **A stall need not explain the lateness.** Any 10 ms on any core, at any time in the check, earns a second try. In one run on an overloaded machine, all of the first 859 cases had such a stall. So on a busy machine a bug of width that shows in one run of ten is caught in about one of a hundred. A bug that always shows is still caught.
- A second try that set no scene passed, if the case was a flood or open `sometimes`, even after a late first try. That has since been mended.
- **A crash or a hang can still look like a scene that was not set,** which earns a second try. That was so in 0.6.0.
- **A `status` that no server answers counts as late** in any case that then uses the answer (1c80dc2e). Crashes and disorder are still looked for. But servers that hang now and then get a second try, and so does a case that asks `status` after it has seen some other wrong answer, and before its verdict.

## The simulator

| question | finding |
| --- | --- |
| Does a run depend on the number of threads? | No. 85 scenarios of the tests gave the same digest and report on one thread and on five, and passed or failed as they do without lanes, with the same kinds of failure. 39 more fell back to one thread and said so, and 8 were too long to wait for. |
| Are hosts read less often? | No. Each lane sweeps its hosts with the same period as before. |
| Are planted bugs caught on threads? | All 16 whose scenarios can play in lanes were, 12 of them by order or by the rate check. Each failed in the same words on one thread and on four. |
| Can the sieve hide a conflict? | No. A span is dropped only if it contains the corridor that earlier spans of its lane leave. Whatever conflicts with it conflicts with one of those by at least as much. Liars would break this argument, since their spans are forgotten later, but every fault that makes one keeps the run on one thread. |
| Do limits agree with the script that they replace? | On all of 400 random limits, of which 93 were broken. |
| Is `max_of_started` as defined? | Yes. A host that booted at 3.5 s, cut off, showed refusals in `max_of_all` from second 3, and in `max_of_started` from second 6. A refusal after a jump showed in both. |
| Are directories the same? | The old and the new code gave the same bytes for 200,000 requests on 4,000 random rosters, and `encoded_size` agreed with `encode`. Nothing new is cached between requests. |

Oscillators a little past their bound of 100 ppm show how keen the checks are. These are the seeds, of ten, that each check failed:

| drift in ppm | rate check, one lane | in lanes | order, one lane | in lanes |
| --- | --- | --- | --- | --- |
| 100 | 0 | 0 | 0 | 0 |
| 120 | 9 | 9 | 0 | 0 |
| 160 | 10 | 10 | 4 | 4 |
| 250 | 10 | 10 | 5 | 7 |
| 400 | 10 | 10 | 10 | 10 |

A wrong guess: the first count of bugs caught on threads was too high. It included scenarios of one site, which play on one thread without a note.

## Work undone by accident

c6269ed2 and 57d9934a took out a37e8af8, and 8b6d89ac put back exactly its lines. A script looked for other commits that return a file to an earlier state, or bring back deleted lines. It found only one, which did so on purpose (5a54fc10).

## Every other changed test

A model that had written none of them read the whole difference from 0.6.0 (a6e6e6e2) to b7656aa5 in `docs/guarantees.md`, `lab/judge`, the swarm's draws, the leeway, `tests/audit`, `tests/cases`, `tests/sim` and `tests/planted`.
It also played 0.6.0's version of each of the 29 scenarios that had changed, moved or gone. It read no file that is wholly new, but for the judge's and the draws'. Cases on real processes were only read.

**Verdict.** No check of order was lost. Two losses of strictness are mended. The others follow a product that is slower or promises less than 0.6.0, so the old test can't pass.

### Weaker, and restored

| test | what was lost | now |
| --- | --- | --- |
| `seatless-register-spreads` | No scenario showed this bug. | `newest-register-has-no-seats` does. |
| floods, and cases that are open `sometimes` | A late one passed if its second try set no scene. | The first verdict stands. |

### Weaker, because the product fails the old test

| test | 0.6.0's | b7656aa5's | the old test on b7656aa5 |
| --- | --- | --- | --- |
| `cut-heals-as-one-of-two-dies` | passed | an open case | The region has 9.95 ms against a limit of 7, and is 4.7 times as wide as the network allows. The case fails at 3 of 8 other seeds too. **This is a regression.** |
| six scenarios of restores: three `era-from-*`, `hosts-outlast-slow-wall-clocks`, `replay-shows-init-disks-a-frame`, `restored-site-begins-before-the-cluster` | | 30 s longer | Each ends before its era has begun. That wait is the price of reading the hosts' files. |
| `Eras.ANewOneBeginsAboveOneThatTheDisksFromInitHaveLost`, the swarm's restores, and the waits in four cases and kits | a stall of 6 s in the first | 36 s, and 30 to 40 s more in the others | Not played. The cause is the same. |
| three other tests of `Eras` | | 9 or 11 s longer, with the same limit on stalls | Not played. The wait for an era now includes a permit. |
| `AreForetoldByInit` | judged 5 s | 12 s | Not played. A new scope is wide for longer, and the longer run hides that. |
| `level-raised-before-a-cut` | passed, by the step to level 4 | deleted with that step | At the default level its site has 4.2 ms against 0.25. Leases should make it pass, and it should then return. |
| the leeway, and promise 3 | A scope was bound wherever the cluster had a majority. | It needs a quorum of its own too. After most of its voters restart it may keep the drift. After a power cut it may have four of the wider scope's widths and 1 ms. | `Leeways.*` shows each. The first two are losses. The last no longer grows with the outage. |
| promise 2 | Only a host's own jump widened it at once. | So may a challenge. | The judge has no such excuse. Three new tests of challenges allow growth and doubtful windows, and still check order. |
| three promises | held, in words | assumptions: a restored PostgreSQL's memory, ClockBound's segments after a step, and a suspend that the kernel doesn't count | Not played. The case of the segments was open in 0.6.0 too. |
| `update_takes_a_restore_for_a_takeover`, `dormant_subscription_changes_snapshot` | no operator | call `reopen_old_past`, or update the extension first | The product now refuses until then. |

### Weaker, and left so

| test | how | why it is left |
| --- | --- | --- |
| the judge's `Reach` | It counts a quorum with the product's `VoterList`. So a rule that asked for too many votes would excuse itself. | `three-of-five-down`, `seven-of-twelve-down` and their like state limits without the judge. The cluster's list has one vote for each server, as it had. |
| `liar-in-a-pair-keeps-its-site-wide` | It lost its drift and packet loss, and its jump is half as long. | The old file still passes. But it must show a defect, which it does only at some seeds. The swarm draws those faults. |
| `seed-71010588`, `lossy-site-widens-its-whole-region` | They may now end right, so nobody would notice a fix. | Both still fail at their own seeds, and at 1 and 3 of 8 others. Any other complaint still fails the run. |
| `FarSite.FetchesAChangeOfRosterInOneDatagram` | It allowed two datagrams, and now eight. | It is new since 0.6.0. The stricter rule [held frames up](bugs/membership/lost-fetch-holds-up-frames.md). |
| `one_mended_wall_clock_leads_the_era` | Its trigger was a disk of 0.5.0, and it now starts from 0.6.0. | CI builds no 0.5.0. |
| `wan_commands_go_by_cut_off_server`, `move_during_upgrade_makes_strays` | They play only at level 4. | At level 3 no upgraded server steers beside older ones. They need a new scene if level 4 goes. |
| `rewound_primary_changes_snapshot` | It runs without the extension's worker. | With the worker its scene can't be set. |
| `upgraded_agent_lists_doubts_as_at_level_4` | The agent no longer restarts after the level rises, and the servers end at 0.6.0. | 0.4.0 can't be upgraded straight to this release. |
| `word-forgets-old-pins`, `scope-credited-twice` | A unit test catches each, where a random play did. | The plays still run. Nobody has looked for seeds at which they catch these. |
| real-time tests of planted bugs | One catch in 20 tries is enough. | Each try must also pass without the bug. |

### As strict, or stricter

| tests | why |
| --- | --- |
| the cases and kits that now pass `late=`, and the audit | Every limit is the same, and each check of order stayed on the side of `broken`. The second try is judged above. |
| the judge's `max_of_started`, `[[limit]]`, batches and prefetching; `WindowCheck` | They add figures or move code. No old check uses the new series. |
| the swarm | At the default level no draw is gone, and power cuts, flapping cuts and long cuts are new. Each of the same 700 seeds is a test, and the count of faults has its own. |
| "hung" under ASan; the timeouts of scenarios and of the pip case | A hang still fails, later. Under UBSan the limit is as it was. |
| `silent-site-raced-seldom`, `era-without-a-silent-voter` | A second mechanism now guards each, so the bug must be planted in both. The tests are the same. |
| the other planted bugs | Their edits follow the code. Three more have another test to catch them, and the old tests still run. `scope-aims-at-old-span` went with its code, and `cluster-pins-unpadded` became `wider-time-unpadded`. |
| open cases with new seeds or scenes | They must still fail in the listed way. Seven of the old files now pass, which is why they changed. |
| `linking-site-returns`, `region-that-comes-back-starts-wide`, `restart-beside-a-cut-leaves-a-scope-wide`, `longer-path-hides-a-false-floor` | They were open, and must now pass. No lucky seed does that: each passes at seeds 1 to 8 as well. |
| `longer-route-widens-a-site`, `cluster-leaves-no-scope-behind`, `host-loses-its-cut-off-scope` | The old files fail only because a defect that they expect is absent. |
| the ported upgrades | Each keeps its fault and its check of order, and goes by way of 0.6.0. Four deleted cases ran 0.4.0 beside this release or rolled back to it, which is no longer supported. `backup_misses_eras_of_0_4_0` was open, and now checks more. |
| PostgreSQL's cases that call a `reopen` procedure | Without the call a refusal would pass them, so they check more with it. |
| `jump_while_cut_off_no_window` | It was open. It now checks that no false order is proved, and that a true one is. |
| `ASilentServerIsNotMadeAnOutsider…` | It was new, and its rule [gave two quorums](bugs/scopes/restored-cluster-chooses-another-outsider.md). `outsider-is-dead` holds the width that it was for. |
| the deleted tests of steering | They tested the cluster's pins of narrower scopes, which are gone. Going by their names, all but three have a twin for one scope, or in `Permitting`. The three are `EachScopeHasItsOwnGeography`, `AnAnchorWithNoClusterPinGetsNoOther` and `AScopeOutlastsItsReads`. |
| `Faults.*` with higher numbers of rosters; a8a3ec6c | The level's rise is one more change. That commit only adds tests. |

### The register without seats

The bug needs an old disk that differs from the present one by its seats alone. In `steerer-loses-the-seats` all servers reboot first. Its trace shows that the restarted steerer then goes back to the old disk's position.
The roster's version is the same, so by the code it is the table of scopes that differs. The new scenario reboots only one server.

That was not enough. A server with a seat takes the bad register only if it is newer than its own, so the steerer must die with a frame that nobody else has. On a LAN of microseconds no cut came between its polls and that frame, at 8 seeds.
With 10 ms each way one does. The cluster then goes by the disks, and is left at 60 ms where it should have 15.6. The leeway excuses that, since a disk was lost, so the file states a limit.
At seeds 1 to 100 it passes without the bug, and fails at 35 with it.

## The tests that leases changed

Leases replaced feature level 4, and objections replaced the old rules for dating an era. A model that had written none of it read the difference from b7656aa5 to c4bc78e4 in the judge, the simulator, the scenarios, the cases, the planted bugs, the upgrades and `docs/guarantees.md`.
It played the old form of each scenario whose length or limit had been loosened, on a build from a little before c4bc78e4. It compiled nothing, so what it says of C++ and of cases on real processes comes from reading.
Of the unit tests it read the changed ones, except for those of the kernel's replies, `registrar_test` and `scope_frames_test`, where it compared only the tests' names.

The design accepted two costs. After a power cut a site may refuse reads for 15 s, and is then wider. And a site whose servers reboot late in a cut, for longer than the lease, has no time until the heal.

**Verdict.** No check of the order of reads was lost, and no passing case became open. But the 15 s are now granted in more situations than a power cut, and the judge has lost one check and gained one broad excuse.

### Weaker, and not among the accepted costs

| test or promise | how | evidence |
| --- | --- | --- |
| the leeway, `region-returns-in-a-lower-era` | A region that is made again, moved to other sites, or made after most servers have restarted, may refuse reads for 15 s. No machine need fail. | A region was removed at 5 s and made again at 10 s. A build from before leases read in it from 13 s on. This one still refused at 20 s, and read from 22 s. |
| `dead-voters-replaced`, `region-moves-in-a-cut`, `servers-replaced-in-a-cut` | A change of voters may cost the same wait. They were lengthened from 16, 40 and 50 s. | The first two end with refused reads in their old form. The third passed at seeds 1 to 5 before leases. It now ends at 11 ms against 1.5 at seeds 3 and 4. |
| the leeway at a new era | Every site and region may refuse reads for 15 s once it hears of the era. The manual says that one that is still steered has no wait, and the leeway doesn't hold it to that. | `Leeways.ASiteThatMissesAnEraIsBoundUntilItHearsOfIt` |
| the leeway's 15 s | They begin again with any fault that has no target, such as one of a link far away. The product's wait begins again only with a new steerer or new voters. | `Leeway::restart_resumes` |
| the promise of a wait of "about 13 s" | The wait grows by 0.5 ms for each second away, so it passes 15 s after about an hour. `pause_puts_scopes_era_ahead_of_date` now waits 20 s for a read, where it waited 15. | The manual's figure. Not played. |
| the check of growth | A host may jump once between two syncs, in a site's or region's scope, if its half-width has reached 5 s of drift, or 1.75 ms. It needs to have held no lease, and to have missed no sync, so a region that is always that wide always qualifies. The jump is bounded by the drift since the first fault, and by nothing after a reboot or a step of the wall clock. `tests/record/cuts.py` has the same excuse with no bound. | `HostCheck::may_fall_back`. The simulator knows whether the page had a lease, and could tell the judge. |
| "an era's number fell" | The check is gone. It was written for scopes' own eras, but at the default level it watched the cluster's too. | `Simulation::follow_era` |
| the swarm in CI | It plays 400 runs, where it played 700 at two levels. | Seeds 401 to 700 would not pass. In a run that was stopped before its end, 410 and 555 were 2.65 and 5.14 times as wide in calm as the network allows, against 2. |
| the assumption on a scope's disks | It was to cover only changes of voters and new eras of the cluster. It also names a restore of the cluster's disks during a cut. | `docs/guarantees.md` |
| `wan_commands_go_by_cut_off_server`, `move_during_upgrade_makes_strays`, `site_far_from_cluster_time` | They keep their other faults and their checks, but have lost their triggers. No upgraded server steers in the first two. In the third the site no longer gets 3 s ahead of the cluster. | They may now pass with their bugs back. |
| the rate check on several threads | The sieve drops spans that tighten no bound. Their lower edges then don't count when a resume is tested for being above all leased reads. | The gap is at most the time between two renewals of the lease. |

### Restored

| test | was | now |
| --- | --- | --- |
| `servers-replaced-in-a-cut` | 62 s | 50 s, as before. It passes at its own seed. |
| `dead-voters-replaced`, `one-host-vouched-for` | 30 and 21 s | 24 and 19 s, so the last second begins 15 s after the word or the servers' return. Both pass at seeds 1 to 5. |
| `level-raised-before-a-cut` | deleted until leases came | It is back with its old limits, and passes at seeds 1 to 3. |

The promise that one time passes through all spans of an era was left as it stood, though the rate check no longer holds a resume to it. It now names that exception.

### What the rate check allows at a resume

A span may miss earlier ones only if all of these hold:

- The earlier ones were leased. Base spans bind for the whole era, also those that a host holds in reserve and nobody reads.
- The new span declares a later resume than they did, at a time above all their lower edges.
- The lowest of their upper edges, aged at the fastest rate, has passed their latest expiry. So none of them can still be read.

The check takes the expiry from the product, but fails any read that passes it. A later span of the old line is still held to the new one. The cluster's spans have no leases, so they are checked as before, and so is order.
A resume that had no cause passes this check, and is left to the leeway. This is as strict as the design allows.

### Weaker, and accepted

| tests | why |
| --- | --- |
| the two `*site-vouched-for-after-losing-power`, `one-host-vouched-for`, `birth-tie-in-the-wrong-era`, `PowerCuts.*`, the swarm's 12 s more of calm | They wait for a resume after a power cut, with the same faults. Each old scenario fails by refused reads. The first two have 1.5 ms as the 15 s end, against a new limit of 3. |
| `harmed_in_a_cut`, `site_era_ignores_the_hosts_frames`, `cuts.py`, the swarm's power cut in a cut | The site has no time until it reaches the cluster. Order is still checked throughout. `cuts.py` checks rates between power cuts. |
| `cut_off_site_goes_on`, `rolling.py` at level 4 | An agent of 0.6.0 gets only base spans, and so the agents go first and don't go back. |
| 24 planted bugs, and the unit tests of ties, words and eras of a scope | They went with level 4. `scope-era-after-founding-disks` lost its bug, and is still played. Three more bugs were only renamed. |
| `hosts_date_the_era_that_a_backup_missed`, `slow-hosts-put-the-era-ahead-after-a-restore`, rows of `Decide.FollowsTheTable` | Evidence now holds an era back where it dated one, so an operator names a time. That was ordered with the objections. The first keeps its check of order, and the second allows 100 ms where it allowed 10 s. |

### As strict, or stricter

| tests | why |
| --- | --- |
| the scenarios that only lost `feature_level = 4` or a `too_wide` | The default now has to meet level 4's limits. The excuses for a cut-off scope and for a longer route are gone, with the tests of those excuses. No file's seed changed. |
| `site-cut-off` | Its limits moved to `site-cut-off-for-ten-minutes`, which has the same sites and fault, and a limit 20 times as tight. |
| the swarm's draws | Faults inside a cut were mostly for level 4, and are now drawn for all. Missed eras and longer silences are new. No seed is listed as open. |
| `open.toml` | Its one new entry is a new case. Those that left it must now pass. |
| `site-that-reboots-in-a-cut-refuses` | It is 13 s longer, so that the resume is judged. The old length passes too. |
| the cases that share scenes in `copies.py` and `leading.py`; the quorum's tests | They follow moved code, with the same faults and limits. |
| `servers-cover-every-host` | It names the seed of the swarm that shows it, and still tries the same 300. |

## All 292 files

The audits above were of stretches of the history, and mostly by reading. From 0.6.0 (a6e6e6e2) to 46b849f7, 292 files were changed or deleted among the cases, the fault scenarios, the judge, the leeway, the swarm's draws, the audit, the recorded load and `docs/guarantees.md`.
A model that had written none of them read the whole difference of each, and of the 16 tests that had moved. [A table](checking-the-changed-tests-for-0.7.0.tsv) gives each of the 292 its verdict and group.

**Verdict.** Four tests had lost their check of order, and only one of those had been noticed. A fifth had never had one across its outage. All five have it now. 29 files were weaker for other reasons, and [the last table](#what-is-still-weaker) says what is left.

| verdict | group | files | what changed |
| --- | --- | --- | --- |
| as strict | comments only | 10 | |
| | lost only its feature level | 54 | The default now has to pass what level 4 did. |
| | same faults and limits | 36 | Code moved into kits, or an option for 0.5.0 or for a feature level went. Three controls and one command have new forms. |
| | lost an excuse, or gained a check | 18 | |
| | open case with a new seed or scene | 7 | Each must still fail in its listed way. |
| | judge and draws | 12 | New figures and draws, and fewer excuses. |
| rewritten | late | 88 | A width or deadline is marked as late, which [earns a second try](#the-runner) after a stall. No limit moved, and no check of order is marked. |
| | waits for a resume after a power cut | 8 | These are the two costs that leases were allowed, and the base spans of old agents. |
| | runs only beside 0.6.0 | 13 | Four are deleted with the code for older releases, and [each has a twin](only-beside-0.6.0.md). |
| | needs an operator | 4 | An objection or a gap now waits for a command. |
| restored | deadline | 8 | below |
| | check of order | 5 | below |
| weaker | | 29 | below |

### How they were sorted

Scenarios were parsed, and compared key by key. Python was compared as syntax trees without docstrings and messages, with `late=` folded back into the verdict's condition. That sorted 62 scenarios and 76 scripts.
To check the second script, each number in the 69 files that it folded was raised by one in turn. It noticed all 1,170 changes. Its groups also agreed with the reading.

**A wrong guess: that a scenario whose text is the same is as strict.** A check of order needs a read on each side of the fault. So 87 of the 98 scenarios were played, to see in which seconds each scope refused reads.
Nine of the others are long runs whose limits bind their reads, and two were deleted. Where a scope still refused at the end, 0.6.0 played its own file. That found the first three rows below, and `host-loses-its-cut-off-scope`.
The old form of 32 changed scenarios was played on 46b849f7 too.

### Restored

Each changed scenario passed at three seeds, and each changed case three times.

| test | what was lost | now |
| --- | --- | --- |
| `lead-over-other-wall-clocks`, `lead-of-a-brisk-scope` | Their cut never healed. In 0.6.0 the site began an era inside it, but with leases it never read again, so they asserted nothing. | The cut heals at the old end, and the site must read within 15 s. |
| `born-again-after-the-register-went-back` | It ended before the region had resumed beside the old host. | It runs 10 s longer, and the region must read. In 0.6.0 it never did. |
| `era-below-inherited-stamps` | deleted | It is back with its faults, and with a heal. |
| `site_far_from_cluster_time` | The site stayed near cluster time. No other case of doubtful windows had such a site. | A cut of 140 s at a slew of 1% puts it 1.4 s ahead. With the cluster's list alone, `order` then proves a false order. At 0.8 s it didn't. |
| `era-from-a-backup`, `one-word-for-every-scope`, the three `*-vouched-for*`, `dead-voters-replaced`, `region-moves-in-a-cut` | A longer run, for one scope's resume, gave cluster time and the other sites as long. | Those have the old limit from the old last second on. |
| `watch_brings_back_stale_latest` | the same | All servers must serve cluster time 4 s after `recover`. The site has 15 s from `recover`. |
| `status_shows_hosts_wide_after_they_narrowed` | the same | Cluster time has its 10 s again, and the site 15 s from the servers' start. Asking `status` 10 s after cluster time narrowed was wrong, since a host reports its widest scope. |
| `pause_puts_scopes_era_ahead_of_date` | 20 s for a read | 15 s |
| `cut-heals-as-one-of-two-dies` | It was open. | It must pass, as in 0.6.0. The bug isn't gone: it shows at one of seeds 1 to 8. |
| `first-choice-by-a-false-floor` | It had seed 3. | seed 1 |
| `wan_commands_go_by_cut_off_server`, `move_during_upgrade_makes_strays` | They played at level 4. | They play at the default again. Their trigger can't return: an upgraded server is refused the steering, and the rule that they guarded went with 0.4.0. |
| "an era's number fell" | deleted | It is back as it was. |
| the leeway at a new era | 15 s for every scope | 3 s for a scope that has been steered throughout |
| the leeway's 15 s | They began again with a fault of any link. | Only a link of the scope's own sites does that. |
| the sieve | It hid leased spans from the check of a resume. | It also keeps the leased span with the highest lower edge. |

The leeway now holds a steered scope to what the manual promises. With that and the check of numbers, the swarm played seeds 1 to 700 and 65000001 to 65001000. No era's number fell.
One seed more failed than before, 65000974, and seed 488 failed sooner. In both, an era began on `recover --no-host-survived`, and a site that nothing had touched refused for 7 s.
For a while the leeway and the manual allowed that. 13b64d35 then let such a scope go on, and the strict form is back.

Two mends had no unit test. `Leases.AChallengedHostKeepsItsVoteThroughAResume` and `VotingOnLeases.AHostWithNoLeaseDissentsByItsBaseSpan` now fail without them, and three planted bugs keep it so.

### Changes after 46b849f7

The same model read what others then changed in existing tests, up to 13b64d35. It read the changes, and played only `serverless-hosts-refused-just-past-3-s`. [Another](#a-second-reading) read its own changes.

| change | verdict |
| --- | --- |
| The check of growth excuses one jump for each lapsed lease (ca21097b). | Stricter. Its bound from before the first fault now starts from the base span, which is what a host falls back on. |
| A scope may resume wide if most servers restart between an era's start and the scope's birth (7649cbc4). | A new excuse, and accepted. 0.6.0's leeway allowed the offset for the same faults. |
| `serverless-hosts-refused-just-past-3-s` must pass again, layout 204 is held to a tenth, and CI plays 700 seeds. | Restored. So 28 of the 292 files are still weaker. |
| `cuts.py` | Stricter: flapping cuts, old and empty disks, and a host that goes unheard. |
| `check.py`, `load.py` | Rewritten for resumes, and weaker in the ways below. |
| `Closing.*`, the planted bugs' edits, and one deleted test of guests | They follow the code. |

### A second reading

A model that had written none of them read every change to an existing test, judge or promise from 46b849f7 to 13b64d35. It compared each with 46b849f7, by reading alone. It played no planted bug, and no real processes.

| change | verdict |
| --- | --- |
| The deadlines, limits and heals that are restored above | Stricter. Both cuts that now heal do so at their run's old end, so the old run is a part of the new. `site_far_from_cluster_time` now takes 165 s, not 16. |
| Two cases that no longer begin at level 4 | They are 0.6.0's again. |
| The sieve, the check of eras' numbers, and the leeway at a new era and at a far link's fault | Stricter. a80b6327 undid a part of that, and 13b64d35 brought it back. |
| The check of growth (ca21097b) | Stricter, but for the bound of a scope that is leased in calm. That was wrong, since no host falls back on its leased span. If the page has no base span, the bound is only the refusal limit. |
| The leeway after a gap (7649cbc4) | Looser, and accepted: by rule 5, no scope is born after a gap. Seed 488 was listed as open with it, and 13b64d35 mends that. |
| `Closing.*` | The test of the setback went with the setback. Its successor bounds the wait from both sides. |
| `Slot.AnAgentThatIsLateForALapseWidensNoRead` | It no longer asserts that a handover took place, keeps its bound on width, and gains a case. |
| The test of the guests' mark | It went with the mark. |
| `LeasedDissent` | New. It lets growth and a sound host's window pass, since a challenge causes both. So it checks order and rates only. |
| `cuts.py` | Stricter. Its check of rates now parts the reads 10 s after a power cut, which the unheard host needs. |
| `check.py`, `load.py` | Looser, since a scope may now resume. Order is checked as before, and c4564b0f bounds both a fallback and the causes of a countdown. But the product's own countdown excuses any failure of the rate limits, from 3 s before it. The wider limit after one scope's resume applies to all sites and regions, and `load.py` waits only for cluster time to narrow. |
| `docs/guarantees.md` | Narrower in four sentences: a host may leap to its base span; a leased span doesn't make `recover` refuse; a sound host's dissent is lost if its challengers reboot; and a scope may wait after a change of regions or voters. Each says what 46b849f7 already did. |
| `promises.md` | It follows the manual. C81 is narrower, and two promises about old releases are gone. |

### What is still weaker

| how | tests and promises | the strict form on 46b849f7 |
| --- | --- | --- |
| **A scope may refuse reads for 15 s with no power cut:** if it is a region that is moved or made again, or if its dead voters are replaced. | the leeway, `dead-voters-replaced`, `region-moves-in-a-cut`, `region-returns-in-a-lower-era`, `host-loses-its-cut-off-scope`, `region-that-comes-back-starts-wide` | The first three scenarios end in refusals. In the fourth, two regions that swap names refuse for 16 s, where in 0.6.0 one refused for 4. The fifth was open for being 45 ms wide, and passes by refusing for 10 s. |
| An era after a restore begins up to 30 s later, since the date must pass the hosts' files. | seven scenarios, three cases, a kit and the swarm's restores | Four scenarios end before their era. Three pass, but in two of those an operator then steps in, and the third no longer sets its scene. |
| A span may jump when its host falls back on its base span. | the judge's check of growth, `cuts.py`, `check.py`, promise 2 | It is the design. The simulator now excuses only one jump for each lease that has lapsed, up to the page's base span (ca21097b). `check.py` bounds it by a healthy span's drift since the faults began (c4564b0f), and `cuts.py` bounds none. |
| A seed was changed. | `longer-route-widens-a-site` | At 0.6.0's seed, 631000509, one read of cluster time has 4.95 ms against 4.8. |
| One of CI's seeds is listed as open. | the swarm's 18 | A scope refuses reads for over 15 s of a new era. |
| One forecast of commit waits is judged over 12 s, not 5. | layout 201 | Not played. |
| On real processes, a scope's countdown excuses any failure of the rate limits in it, and a wider span in every site and region afterwards. A change of the roster excuses any countdown. | `check.py`, `load.py` | Not played. |
| A scene is gentler. | `liar-in-a-pair-keeps-its-site-wide`, `rewound_primary_changes_snapshot` | The first passes, but shows its defect only at some seeds. The second sets no scene. |
| The judge counts a quorum with the product's code. | `Reach` | Other scenarios state limits without it. |
| Promises are narrower. | `docs/guarantees.md` | Three have become assumptions, and those on a scope's disks and on a sound host's dissent are wider. A scope needs a quorum of its own, and its time may step at a resume. Its wait passes 15 s after an hour away. A cut-off region outlives a site only with three sites of three servers, where the third could be one server. |
