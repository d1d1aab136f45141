# Checking the changed tests for 0.6.0

A model read each test, case, planted bug and model that was changed or deleted from 0.5.0 to c292474d, and compared each new case with the
script that first showed its bug. It had written none of them. It read them, and did not run them. Its own changes, to the tests of
`order`, the library and the stream, are not covered here. Of helpers that moved to `tests/cases/kit`, it compared only two.

## Weaker, or asking for something else

| change | verdict |
| --- | --- |
| Two tests of handbacks from forged addresses and sites asked that the true time wins. They now ask that none is taken. | **Weaker for availability.** One host key can now hold up a handback. The forged time is still not taken. |
| `backup_misses_longer_takeover` waits 100 s for reads, not 30, and falls back on the plain word. `backup_misses_waited_eras` uses that word on old disks. | **Looser in time.** Order is judged as before. It follows from the new refusal of `--trust-wall-clocks`. |
| `trust_wall_clocks_on_init_disks` and a test of `recover` expect that refusal, where they expected an era. | A changed promise (O12). The case still judges order after the plain word. |
| The table of `Decide` adds a term for the disks' age to its waits, and its word is 2 s old, not 1. | Still exact, but the waits that it allows are longer. |
| The audit's operator sets hosts' wall clocks back when `status` asks. | **A new step in the workload.** Without it a run stuck in a wait that 0.5.0 didn't have. No limit changed. |
| The simulator's operator has the true date on its clock. | No scenario has an operator whose clock is wrong. The table of `Decide` has. |
| `slow_wall_clocks_after_a_restore` and `time_resumes_ahead_of_the_date` wait 60 and 70 s for reads, not 10. | Stricter, since their scripts passed with no reads at all. The first now fails then, and the second sets no scene. |
| `window_starts_after_a_sync_with_far_servers` jumps 1.5 ms more after its wrong stamp. | The same judge and the same stamp, with a jump that is easier to notice. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| Tests of transmit stamps and follow-ups, and two planted bugs, are deleted. | They went with their code. A new test asks that no follow-up is offered or sent. |
| The test of a dead neighbour sends a fixed number of datagrams, not until one is refused. | The same demand. It no longer shows by itself that the buffer was full. |
| Tests of `WallSteps` and `FirstPulse` assert the opposite of two unsound rules. | Stricter for safety. The cost of the second has an open case. |
| Fixtures give a host a span or an id; a simulated agent sees no steps while paused. | Closer to the real programs. |
| Planted bugs have new anchors. | Each plants the same fault, for the same test. |
| The upgrade test tries a higher level only if the releases offer different ones. | That still runs from 0.4.0, and there are three runs for one. |
| An open case must fail in the way that `open.toml` names. | Stricter. Nine left the list unchanged. The two that joined are new. |
| Version numbers, samples of 0.5.0, shared code, and additions to the models. | No check is lost. |
| The other new cases. | Over 90 equal their scripts but for imports and comments. The rest differ in wording, shared code or scene setting, and two no longer pass on an error. |

No judge and no existing scenario changed.

## The second fixes

Four models that wrote none of these changes read them, and ran nothing. [The judge's](aiming-the-swarm.md#the-judge) are listed apart. They found these weaker:

- `test_only_the_last_promotion_s_gap_is_reopened` commits once after its base backup. Its old scene is now refused, which the changelog says.
- `Decide.FollowsTheTable` expects a longer wait in two rows, and `hosts_ahead_test` allows a second for a challenge. Each follows a fix's cost.
- `noiseless_samples_keep_reference_wide` has noise until its scene is set. It had never set one.
- `takeovers_make_strays_outnumber_the_cluster` sets no scene if hosts that never meet the strays are past its limit too.
- The unit test of the deleted shelf is gone.

## The third fixes

Two models read each other's changes and the rest, and ran nothing. They found these weaker:

- `step_back_before_first_start_misplaces_xleave` allows 200 s for UTC to return, and not 25. It judges all reads meanwhile.
- Both `wall_step_on_two_sites` cases set no scene if they fail after steps over 150 ms apart, or a round trip over 80 ms. Those are the promise's conditions.
- `paused_server_obeys_a_lapsed_recover` waits 5 s for `status` to answer.
- One test of `Measurements` now declares its rate, and another judges the interval and no longer the state.
- `test_it_mends_what_a_clean_restore_left` now has to delete a gap first.
- Sanitizers have three times the usual time. `number-outlasts-a-step` needs a second edit to be caught.
- `first-choice-by-a-false-floor` is open at another seed, and its planted bug is gone with the code.
- Software clocks count their own steps. No test has the kernel count a real one.

## The whole release

A model that wrote none of it read every change from 0.5.0 to f98ce83b in existing cases, planted bugs, the audit, the lab and the guarantees, and skimmed the other tests and `.ci`.
It ran what the first table names. It did not run the planted bugs.

### Weaker without need

The checker then landed these strict forms, for another model to read. The second is the new case `trust_wall_clocks_without_a_seen_file`.

| file | what was lost | strict form |
| --- | --- | --- |
| `eras/backup_misses_longer_takeover` | `admin.toml.seen` now makes its second word fail, so it never plays `--trust-wall-clocks` on the backup, which was its bug. It waits 100 s, not 30. | The file of 0.5.0, with `admin.toml.seen` deleted at the restore: right in 20 runs of 20. |
| `eras/trust_wall_clocks_on_init_disks` | It asks for that refusal. Without the file the word is still taken on the disks from `init`, and no case judges that era. | The same: right in 20 runs of 20. |
| `tests/sim/scenarios_test.cc` | Level 4 plays seeds 1 to 300, of which three must fail in a named way, and no longer 301 to 400. | Play both. All of those 100 pass. |

### Weaker, for a reason

| file | verdict |
| --- | --- |
| `docs/guarantees.md`, promises 2 and 3 | Saves must take under 10 s, and a step refuses reads only once the agent has been gone for 0.4 s. Other pages of 0.5.0 said both already. |
| the same, windows and XDP | It now points to jumps that leave no trace, and leaves floods out for XDP. Other pages of 0.5.0 said those too. |
| the same, exception 2 | **Weaker.** Any wall step of a stopped server may widen spans. That is the cost of [a fix](bugs/steps/stopped-servers-miss-a-freeze.md). |
| the same, waits | **Weaker.** An era also waits for slow wall clocks. That is the cost of keeping stamps from going back. |
| `promises.md` | It was drawn anew from 0.5.0's manual, and four entries then followed the product. C15: a reboot no longer gives a host its floors back, which is safer and costs width. C63 loses follow-ups. O2 adds a cause of exit 2. O12 has the new refusals. |
| `lab/sim/leeway.*` | **Looser** for a step while a server is away, and for a freeze, which counts as a step. The first also covers a pause of under 0.4 s, which the product outlasts. `only-timed-site-freezes-beside-a-voter` passes by the judge's changes, and by no fix. A scope's new era excuses less. |
| `lab/sim/network_limit.cc` | **Looser.** A host whose own servers lag may have 5 ms. That is still promise 2. |
| `lab/sim/draft.*` | 15% of seeds play an aimed incident in place of their old one. We played 0.5.0's files again wherever they differ, for 74 of CI's 400 seeds. 63 pass. Eleven, as cut down by `--show`, fail only by a known width, as they did then. |
| `lab/sim/draft_accidents.cc` | **Longer** by up to 200 s on the disks from `init`, for the new wait. |
| `tests/audit/director.py` | **Easier.** Its operator sets hosts' wall clocks back, but only while `status` asks for that. No limit changed. |
| `utc/step_back_before_first_start_misplaces_xleave` | **Looser in time,** 200 s for 25. It judges more reads, and now asks that the reference is `good` again. |
| `steps/wall_step_on_two_sites_*` | A failure outside the promise's conditions sets no scene. The run still fails if that happens alone too. |
| `utc/equal_samples_keep_paused_reference_wide` | The same by default. Its noiseless twin has noise until the scene is set. |
| `scopes/seed-41001665` | It plays seed 3, which showed the bug later on. The old seed passes too. |
| `handbacks_test`, `decision_test`, `recover_test`, `update_test`, `replication_test` | As the earlier checks say. A dump of version 1 or 2 is now asked only for times up to its last commit. |
| `lab/run/demo.toml` | It runs at level 3, so it no longer shows a cut-off site that stays narrow. |

### As strict, or stricter

| file | verdict |
| --- | --- |
| `docs/guarantees.md`, assumptions | Three ask for less. The sample of 31 hosts is `ClockSample::kMostHosts`, and it only adds a way to be right. |
| `lab/sim/width_check.*`, `known_widths.h`, `scenario.cc` | A liar in a pair excuses only the hosts that use that site. Two new names split an old excuse, and cover no more reads. |
| `draft_mishaps.cc`, `draft_partial.cc` | A false `recover` is drawn at mere voters too. |
| `host_machine.*`, `world.*`, `machine.*` | A new check of windows. A paused agent misses steps, as the real one does. |
| `simulation.cc`, `swarm.cc`, `fault_keys.cc`, `pack.cc`, `demo.cc` | One excuse less, new counts and a new key. The operator's clock is always right. |
| `eras/backup_misses_waited_eras` | Unchanged as CI plays it. Only the form `defaults` gives another word. |
| two cases of `installation`, eight of `keys` | They skip `*.new` when they copy a folder that a daemon is writing. No verdict reads such a file. |
| `library/cut_page_ends_masked_reader` | Unchanged unless its open twin sets `READS_FIRST`. It must now end right. |
| `load/flood_onset`, `recover/failed_word_hides_removal`, `utc/pool_keeps_restarted_reference_wide` | Comments only. |
| `recover/recover_overlooks_slow_host` | Unchanged, but for an argument that its open twin passes. |
| four cases of `postgres` | The same steps, from the kit. The class `Logical` moved to `subscription_test.py`, and lost no assertion. |
| `scopes/cut_off_site_goes_on` | It may take five lists, not two, to show clear time again. Each must doubt the wrong stamp. |
| `steering/linking-site-returns`, `seed-143007822` | Other seeds, but both are open, and must fail. |
| `utc/step_back_misplaces_other_source`, `kit/references.py` | The sources now tell how long a request waited, as a real one does. |
| the rest of `kit` | New helpers, clocks that count their steps, and a wait for the recorder. No judge changed. |
| `play.py`, `run`, `.ci` | An open case must fail in its named way, and a test that skips itself fails. Ten cases get more cores, and sanitizers more time. |
| `open.toml` | No case that 0.5.0 had joined it, or moved to `sometimes`. Twenty left it. `sometimes` lost two and gained four new ones, which can't show that a fix works. |
| planted `far-wall-clock-outvoted-by-a-part` | The same fault. Hosts' files now hide it in the old scenario, which still runs. The new one has too few hosts for that. |
| planted `wall-step-left-unsaved`, `remote-read-believes-one-server` | The same faults, caught by other tests. The first has a unit test in place of a scenario. |
| the other planted bugs | New anchors or names of tests. Two need a second edit, and two went with follow-ups. |
| the other tests | New tests and signatures, or as the earlier checks say. `stored.py` goes on where it used to return. |

### What landed after that

The same model read each of these, and ran none.

| commit | change | verdict |
| --- | --- | --- |
| 0d968846 | Eight cases set no scene if a width or a timeout fails while a core is stalled. | **Looser on a busy machine,** where they are played again alone, and must then end right. No limit changed. Stalls also excused a wrong snapshot in `cut_off_site_goes_on`, and unstalled periods in `far_sites_loss_widens_a_narrow_site`. 0709b83c mended both. |
| | Four cases wait up to 20 s for their first width. Hang guards are longer, and more cores are reserved. | No verdict changes. |
| | `split_lets_a_second_server_stop` wants 5 s of the alert within 30 s more, in place of one look. | Looser in time for the alert, and stricter for the hook, which must hold out meanwhile. |
| 0709b83c | `cut_off_site_goes_on` repeats a remote read that was too wide during a stall, for up to 10 s. | **Looser** by that. Any other failure of it counts. |
| 002c966f | `WallHistory` tests slew both ways between samples, and allow a loss of 34 and 10 µs for 9 and 1. | Stricter for safety. **Looser for width,** which is [the fix's cost](bugs/steps/slews-that-cancel-misplace-a-stamp.md). Its planted bug has a new anchor. |
| 45d6f590 | Three cases of `postgres` gain a variant or share code. Two leave `open.toml`, and four new ones join it. | As strict. |
| 6510a718 | `one_cut_link_widens_a_site_beside_another` asks about stalls in the one look that it judges. | As for the eight above. |
| up to 0162f3ed | A planted bug has a new anchor. `freeze-and-lag-widen-a-host-at-once` moves unchanged, and must now pass. Two new cases are open. A test of `StaleSeed` drops its count of changes, which would now expose a stray. | As strict. No assertion changed. |
| 297b9a3a | `kit/slow_reboot.py` accepts a refusal of the read after `cluster up` has stopped. O14 now says that reads fail then, and that an era may lead the date after a kill. | A changed promise, and **weaker** in that lead. Any read that succeeds is still judged. |
| | A row of `Decide`'s table stores a frame at 20 s, not 50, and a new row begins later for one at 45 s. `OtherClocks` counts a stored frame of any era. | Stricter for safety, and still exact. |
| up to 4da5c12a | `kit/skipped_hours.py` gives up after a standstill of 30 s, not after 280 s in all. Its two cases may take 1,200 s, and CI 84 minutes for 75. | Looser only in setting a scene. No verdict changes. |
| | The guarantees drop the assumption on slews. `pulses_locked_to_a_wide_receiver_miss_utc` leaves `sometimes` unchanged. A planted bug has a new anchor. | Stricter. |
| | how-it-works.md lets an era begin ahead of the date under `cluster up`. | **Weaker** than C59, as O14 is. |
| f538cfdc | The test of a foreign disk uses format 6, since 5 now exists. | As strict. |
| up to c6d7abec | `overlapping_reads_bury_a_late_reply` adds five handles with a patient read. Two tests of `ServerFloors` also save the lowered settings, as the product now requires. One new case is in `sometimes`. | As strict, or stricter. No assertion is lost. |

`pulses_locked_to_a_wide_receiver_miss_utc` then set no scene in 13 runs of 20. chronyd takes a locked pulse only if the receiver's last sample is under two pulses old, and that came every 0.5 s.
The checker gave it `maxlockage 20`. It then ended right in 20 runs of 20, and 0.5.0 missed UTC by 99.8 ms in two of two.

### The checker's own changes

Another model read these, and wrote none of them.

| commit | verdict |
| --- | --- |
| eedfba53 | Stricter in all three. |
| dbd5a4e1 | Read as the lines that only one side has. The scenes' waits, counts and limits became arguments with the same values. |
| 9596f785 | `maxlockage` lets chronyd take the pulses at any phase. The verdict is unchanged. |

A third model read the changes up to 9a288850. `kit/world.py` leaves out only a line that its recorder is still writing. The audit's chronyd now lists the source that it follows. Both are as strict.
That list still has no end, so the audit never plays a lock.
