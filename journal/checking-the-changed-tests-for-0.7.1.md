# Checking the changed tests for 0.7.1

A model that wrote none of the code or tests read every test, judge, planted bug, benchmark limit and promise that was changed or deleted from 0.7.0 (84bd8348) up to 57a729f4.
It built and ran nothing, so each verdict is by reading. Where a file only gained tests, it has no row.

## Weaker, and not justified

The worst comes first.

| change | what is lost | what would restore it |
| --- | --- | --- |
| `name_a_time` in `lab/sim/simulation.cc`: the simulated operator names a time whenever `status` asks for one. | The call counts as needed after any one lost disk, or any node that is killed for good, even a host. For a region that node may be anywhere. No new era is required. The accepted cost is narrower: voters' disks that are lost across a new era. So a scope with a quorum that never comes back by itself can pass. | Count only the scope's voters, and only if too few have kept their disks. Require a new era too. Plant a scope that asks after one lost disk. |
| `follow_scopes` there skips "reads refused beside narrow servers" while the scope reports a wait (434c44c5). | This rests on the product's own word, for any wait of any length. During an outage's leeway no other check sees such a refusal. Neither the commit nor [its entry](bugs/scopes/judge-misreads-lapsed-leases.md) names it. | Skip it only where the judge itself has found the scope behind, and for one resume. |
| `step_by_zero_ends_the_era` passed, and is now open. | [Its proof is incomplete](#the-step-by-zero). Its pattern now lists five failing forms of six, and one is a starting chronyd's, `0 -1000000 t36`. So that ordinary event costs the time again. `settings_far_apart_cost_nothing` passes with that form reordered. | Try the ticks' phase, and the excuse that servers have for a shared step. |
| The fake servers of `tests/agent` give a report on seeds whose age is zero, and `Site` now has them give one. | A real report is about two heartbeats old. So the older tests of cold starts and crowds keep their limits by a report that no server can give. With 100 ms, [a fifth fewer hosts of a rush read in 3 s](dating-the-report-on-seeds.md), and no test holds that figure. | Make 100 ms the default, and record each limit that then has to move. |
| `--not-before` overrules two hosts' files that are over an hour ahead of every clock, and such files date no era. Two rows of `Decide.FollowsTheTable` moved from 23 h to 100 min. | A word now overrules evidence on hand. That is needed for files of the old form, which may be copies of a damaged one. The decision treats a file with a sound checksum the same. | Keep the old rule and the old rows for files whose checksums hold. |

## Weaker, but needed

| change | why no fix of the product could keep it |
| --- | --- |
| A steered scope that lags a new era by over a lease gets 15 s in place of 3 (434c44c5). | It can't step forward in order until its leases have lapsed. The judge finds the lag from spans and real time, and 15 s is the limit for any scope's return. Not stepping would keep the reads, but leave the site with no holdover. The refusal of about 2 s is a new cost, and nothing holds it to 2 s. |
| A host may fall back once for each lease, and not only once between two narrowings (b28a827c). | Promise 2 allows it. The lease must be another one and be at its end, and the span may leap only to the base span. Where the judge sees no page, the old rule stays. |
| `Polling`: a cold host beside dead seeds gets 400 ms in place of 100. With five seeds it sends five requests in place of three. | It must ask every seed that could expose a stray, and a dead one looks like a far one for three tries. The old limit on requests stays for one seed. |
| `Polling`: 20,000 cold hosts get 300 ms in place of 100. | They must wait for a report that is younger than their first request. That explains 100 ms of the 200. The test's name promises a tenth of a second after the report, and its limit allows two. |
| Promise 2 and C65: a span may also leap when servers contradict it after a vote. | The host can't tell whether it or the voters have jumped, and it used to read wrongly. `jumped-host-stays-wide-after-a-vote` bounds the cost. |
| A new assumption: no older release runs again on disks from before level 5. | With three old agents the run is the same as one that was never upgraded. But the assumption is wider than that, since [the case as played has a fix left to try](bugs/strays/restored-servers-that-nobody-can-tell.md). |
| A scope that has lost its voters' disks across an era waits for a named time. | [Two runs look the same](whole-floors.md). The cost was accepted beforehand. |
| O26: the level also rises if no older server that answers can steer. | Otherwise such a server holds up the upgrade for ever. New tests keep the level beside a far or a paused one. |
| `vmclock_strands_pods`, `ClockFaults.NoHandleOpens*` and the case under gVisor now expect refusals. | Those reads could be wrong, and the refusals were asked for. The case under gVisor still checks order, with slews declared small. |
| `ScopeOffset`: the offset stops lower beside a very wide site. | With more, that site could not be read after a resume. The old cap is still checked. |

## Weaker in small ways

| change | verdict |
| --- | --- |
| `AFrameFitsThePayloadWhileEveryScopeIsBorn` leaves out `since_gap` and `dated_at`. | Right, since a gap ends all births and a birth clears the date. But no test now sizes the fullest frame after a gap, and a frame that is too large ends the steerer. Add that form. |
| The page takes 20 KiB in place of 16 (L33, and two tests of the daemon). | A change of format, which the changelog names. The tests leave the same room as before. |
| `check_prose.py` ignores the targets of links. | Harmless. |
| Two new open cases were loosened after their first landing. `short_takeover_leaves_a_far_region_unsteered` may grow by 20 ms in place of 5. `dashboard_has_no_figure_in_the_worst_outages` may now pass, or show any digit. | Neither existed in 0.7.0. But the first bound no longer shows whether the region passes 5 ms. |
| 8% of the seeds above 700 draw only jumps of hosts. | No pinned seed changes. A run of fresh seeds has 8% fewer of the older kinds. |

## As strict, or stricter

| change | note |
| --- | --- |
| The check of delayed time skips a server's leased span that lapses within 140 ms (434c44c5). | [Seed 88 was the judge's mistake](#seed-88). |
| The new assumption that the kernel counts a step within 0.4 s | 0.7.0 needed 2 ms, and its guarantees didn't say so. |
| The new assumption on jumps forward and back, and the README's line on short sleeps | 0.7.0's manual had these limits elsewhere. The assumption that every boot's list is saved has gone. |
| The assumption on a scope's restored disks, and the words on epochs and namesakes | They replace wider or vaguer ones. The 1.5 s survives as "45 minutes", only where the cluster's disks are older than the scope. |
| `kernels_count_shows_hidden_steps` waits 450 ms in place of 15. | The form that must drop the time still tests a replaced timer. The form that must not is part of the step by zero. |
| `host_rejects_the_era_after_a_restore`, `one_corrupt_file_stops_every_era` | Their old triggers no longer set the scene. The new ones do, and the verdicts are the same. |
| `too_wide_host_reads_again` left `open.toml`. | It passes by a refusal that names the host. The rest of that bug is the open `unheard_host_reads_again`. Three other cases left with their checks unchanged. |
| The other entries of `open.toml` | All are new cases. None of the older patterns changed. |
| `margin_book_test.cc` and two tests of `DoubtBook` were deleted. | All nine are now under `Margins` and `Gaps`, beside new ones. |
| `Reboots` in the ledger's tests, `reach_test.cc`, G24 | A wide span after a reboot is widened where it was unlisted. The tests give its exact edge. |
| `DoubtAudit` | It keeps the old check, and adds margins, every scope and a host's first read. |
| `RareShortReadsLeaveADeadPort` and `ACopyLags*` went with their functions. | Their successors test the same on real sockets, and by a read. The minute of idleness is no longer played there. |
| `Tokens`: a later era's token is too wide, and no longer foreign. | A true token must never be called foreign. It still moves no id. |
| `Voting.TheWait*`, `Closing`, `Leases`, `Watch`, `ColdHosts`, `Seen`, `FeatureLevel`, and the ledger's columns | They follow new types and rules, with the same checks or more. |
| Planted bugs | None is gone. Four moved, and the rest follow their lines. `replay-disagrees` must now break two guards. A late run is no longer a catch. |
| The lab's exit statuses, `play.py` and `bench/run` | A wrong answer or an outage no longer passes for a missed limit. |
| Three benchmarks, and `rewound_primary_changes_snapshot` | They have lower limits, a larger size, and a worker that had been switched off. |
| Remote reads in the swarm, `spec/`, the samples, the upgrades and `.ci` | They only add. The model of leases assumes less of a resumed pin, and proves the same. |

## Seed 88

The judge replays each server's span 140 ms later, and compares it with hosts' reads. It did so for a leased span that had lapsed by then, and which no program could have been given.
The new rule drops only that replay. The span is still checked when it is served, and that check refuses any step until the old leases have lapsed.
Each host's read is still checked by itself, so a host that read past an expiry would still fail. The expiry is the product's word, but one that is too early hides no read.

## The step by zero

The argument is that −1 ms and then zero looks the same as +500 and −501 ms with a late count. That holds for the timers and the sum, and a wrong answer is the worse bug. It is no proof that the case must fail.

- A setting moves the phase of the coarse clocks, and a late count doesn't. [The entry](bugs/steps/late-count-hides-two-steps.md) says so itself. One excused count for each such move would mend the case's first failing form. It would not mend three settings in a row.
- Servers already excuse a forward step that two sites and a host see together. The same assumption would excuse a spare count that they all see, and so keep a fleet's era. It would not pass this case, which has one machine.

Neither was tried here. For several settings between two looks, and for a step together with a change of TAI's offset, we found nothing that tells the runs apart.

## Two commits against the argument

**The hull of a vote (5bb37a1a).** A and B still hold. A read only grows to hold the dissent, drops its trail, and keeps its expiry and refusal limit. Its words need mending in two ways.

- `docs/safety.md` says that a host gives its span up "only if other sites would have shown the error". `docs/guarantees.md` says that it keeps it "for as long as its agent runs". But `Keeper::weigh_dissent` ends it on one server's directory that has no blind spot, or a smaller one. That may be a liar, a server of 0.7.0, or another site's.
- The proof assumes that few enough hosts are wrong in a vote. A host that jumped now hands back its wrong span after it has synced, until its dissent ends, and also through a second reboot. The assumption should say that it counts as wrong for so long.

**Remote handles (f895c902).** The argument covers it. A read clears its requests and blanks its votes, so only a reply to a request of this read can vote. A batch is closed before its read starts, and starts again if it yields.
A lone vote still waits for the canvass, and the looser `takes_votes` serves only remote reads. Two things are left.

- "A reply counts however late it comes" holds for 3 s once the handle has changed its port.
- `remote_read` and `remote_reader` now decide which replies may vote, but `.ci/layers` doesn't list them as part of the argument.

Apart from these, `docs/safety.md` still says that a wide span after a reboot "is not listed". It is now widened.

## After that check

Rows 1 and 2 of the unjustified ones were narrowed: a scope's wait excuses refusals only if the judge saw it lag, and a call for a time needs a new era and a lost disk of the scope's own servers. That still asks for one such disk, and not for a quorum's worth.
The step by zero, `heard_within = 0ns` and `--not-before` beside two sound files stand as the check found them.

A second model read the tests that the last mends changed. It found each weakening needed, but for the move of `frozen-peers-wall-clocks-set-late`, which is undone: the case has seed 4, and must fail.
It also showed that the leap in `false-recover-behind-a-complete-cut` is no shifted run. It comes at six seeds of six, as hosts give up a span from strays.

Nobody but their author has read these:

| test | change | why |
| --- | --- | --- |
| `earlier_windows_are_lost` | The sound host boots 8 s sooner. | A first boot now counts as a reboot, so its stamp after 1.3 s was unproved whenever it was over 0.34 ms wide. |
| `seed-143007822`, an open case | Seed 10, not 6. | It no longer failed at 6. |
| `EndsWithoutASilentJoinerIfTheRestAreNoMajority` | The removed server is still a voter. | Its list keeps its quorum. |
| Four planted bugs | Each also disables a second guard. | That guard is new, and hid the bug. |
| `count-from-before-the-word` | It is an ordinary scenario, and no longer catches `resume-without-its-wait`. | It no longer failed with that bug. Two other commands catch it. |
| `meant.toml` | Lists each case that showed disorder or a crash in three runs. | All have a jump, a second cluster, a false word or a refused start in their scene, going by their names and output. |
| `lost_region_locks_local_accounts` | It waits for the hosts' first spans, as the other cases of the shards do. | It asked before the hosts had the time in 5 of 60 runs, and now in none of 60. |
| `cut-heals-as-one-of-two-dies` | Seed 1, not 34002867. | Its old seed now leaves the region 3.2 times too wide, which looks like its open bug. That was not traced. It fails at 1 of seeds 1 to 16, as it did before. |
