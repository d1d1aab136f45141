# Trying to refute the arguments for open wrong answers

A reviewer, a model that wrote none of these arguments, read them and ran nothing. Where a rule has been tried since, its entry says so.

All 20 cases of the 15 bold rows are covered, and packet stamps.

## Refuted: the two runs do not look alike

### quick_step_back_hides_a_freeze (K26)
**[Since fixed](bugs/steps/quick-step-back-hides-a-freeze.md).**
Claim: the timerfd "counts no steps"; elsewhere, "the kernel keeps no count of steps".
**Evidence.** It does. In Linux's fs/timerfd.c, `timerfd_clock_was_set` does `if (ctx->moffs != moffs) { ctx->moffs = KTIME_MAX; ctx->ticks++; }`,
so each step after the first counts too, even one that cancels it. `read` gives ECANCELED and clears the count, but `timerfd_show` prints it as
`ticks:` in /proc/self/fdinfo/N. One run shows 2, the other 1. (Read in the source; not tried on this kernel.)
**Rule.** Each daemon keeps a second CANCEL_ON_SET timer (as in os/fd.cc:52) that it never reads. If its count has risen by two or more since the
last look, `WallSteps::observe` gives no bound, as after an absence. The count rises just after the clock changes, so look again at the next wake-up.
**Cost.** None for one step. A resume or a leap second may count too, which errs safely. Software clocks need a count of wall steps.
**Left.** Reads between the second step and the agent's next run, for 0.4 s at most (longer if the steps cancel exactly: see next).

### too_wide_host_reads_again: refuted in part
The same timer shows steps that cancel exactly, to **a handle that was open before them**.
**Rule.** A process that holds handles keeps such a timer, and a read whose page has been unwatched for over 0.4 s refuses if it shows a step that no agent can have seen.
That costs a descriptor, and system calls only while no agent runs. **It stands for a program that starts after both steps, which is the listed case.**

### reboot_hides_a_jump_that_no_agent_saw
**[Since fixed](bugs/windows/reboot-hides-a-jump-that-no-agent-saw.md).**
Claim: "Disk, clocks, lists and ledger are the same."
**Evidence.** The ledger differs: the event's width. The wrong span was aged by the jump, from a sync before the reboot (3 s: at least 0.3 ms, about 1 ms by default).
The other run's event comes from a fresh sync.
**Rule.** With F the start of a boot's list, `order --doubtful` counts an event in its first 18 minutes as unlisted if its half-width is at least
oscillator_ppm x (earliest - F), less slack for the delay of reads. A read from the old page must be that wide, since its last sync was before F.
It needs no file and no boot id in records. The list must carry the rate.
**Cost.** Sound events in a list's first (half-width / 100 ppm): 1 s at 0.1 ms, 50 s at 5 ms. Also those of a host that is cut off for long just after its boot.
**Left.** Commit stamps with no span.

### every-wall-clock-slow-after-a-restore (the rest of K23)
**[Since fixed](bugs/eras/every-wall-clock-slow-after-a-restore.md)** for an unattended era, [also from a fresh backup](bugs/eras/fresh-backup-hides-the-hosts-frames.md). An operator's word can still skip the bound.
Claim: "every node holds and receives the same", whether the last disks were off for a day or a backup missed a day. That predates the hosts' file.
**Evidence.** `Reach.estimate`, with its `basis`, is on each host's disk and at most a minute old. In the second run it is a day past the disks' saved horizon,
whatever any wall clock says. Only `LastEra{id, lead}` is sent (agent_daemon/driver.cc:260), and it counts only for a missed era.
**Rule.** Hosts also tell that basis. If two or more, counted as for `missed`, are past the disks' saved horizon, that basis plus `Reach::kRenewal` enters `newest_`
in recovery/decision.cc, as "a host shows a later frame" does. The bound then needs no wall clock.
**Cost.** None in an ordinary power cut, where no basis is past that horizon.
**Left.** Hosts with no file, which includes the simulator's, so the case needs real agents or a simulated file. Hosts that stopped long before the others.
A backup that is stale by under a minute, unless the minute is always added.

### earlier_releases_takeover_has_no_gap
**[Since fixed](bugs/postgres/earlier-releases-takeover-has-no-gap.md), by a narrower rule.**
Claim: stamps from a subscription look like stamps from a restore.
**Evidence.** A restore sets the sequence txn_numbers (spanclock--1.sql:14); a subscription doesn't. In the case, max(txn) is past the sequence at the update.
spanclock--2--3.sql computes that very test, but only if a subscription still exists. The journal weighed it, and dropped it for being partial and for closing a sound
move's past. But today's library closes that past at every takeover too, and it can be reopened.
**Rule.** The update sets `subscribed` whenever `max(txn) >= last_value + is_called::int`, with or without a subscription.
**Left.** Databases whose sequence has since passed those numbers, or that are already updated.

## Refuted as "can't be fixed": a refusal or a wait ends the wrong answer (step 4 says to pay that)

### writer_reopens_a_gap_before_the_update
**[Since fixed](bugs/postgres/writer-reopens-a-gap-before-the-update.md), by a narrower rule.**
The argument shows only that the library can't refuse the DELETE. The wrong answer comes from `read_at`, which is in the library, and can see that spanclock.instance is missing.
**Rule.** `read_at` refuses below version 4, and names the update. A superuser's setting could waive that during a rolling upgrade.
**Left.** Stopped commits, which are no wrong answer. Gaps that were deleted before the update, unless the update closes the past where other roles could write.

### read_after_cluster_up_ends_is_ahead
**[Since fixed](bugs/eras/read-after-cluster-up-ends-is-ahead.md).** With no note, the era leads the date instead of waiting.
Claim: a note at the stop "misses a kill, and those reads too". But the supervisor owns the pages, and a missing note is itself evidence of a kill.
**Rule.** At an orderly stop, `cluster up` stops all nodes, empties each page's spans in place, and then syncs a note of the highest possible read. After a reboot it
begins above the note at once; with no note it gives no word by itself, and waits or asks. It deletes the note before it starts any node.
**Cost.** Programs stop reading when it ends, and O14's "at once" holds only after an orderly stop.

### recover_overlooks_slow_agent_of_0_4_0 (K41)
**[Still open](bugs/upgrades/recover-overlooks-slow-agent-of-0-4-0.md).** Another rule was tried and failed. This one needs a new setting, and was not built.
The argument admits that listening for two minutes hears it. That need not be paid for ever.
**Rule.** The watch before the word lasts two minutes unless the disks hold a one-way mark (set by `init`, or by the operator) under which servers give such agents no time.
An older disk lacks the mark, and so errs safely. Such agents send no `attendance` (sync/messages.h:76), though nor do remote reads, which must be told apart.

### fast_pulses_hide_a_step_within_ntp_error
chronyd's replies are the same, but the runs differ in `rate 10`, which is in chronyd's configuration on the same machine, and which the operator knows.
**Rule.** The server is told the pulses' period (a setting, or chrony.conf's path), and a witness numbers pulses only if it lies wholly within 0.4 of that period, not 0.4 s.
With no period known it is no narrower than the witness. Declared pulses of one a second cost nothing. A false declaration becomes an assumption.
**Since [fixed](bugs/utc/pulses-are-narrower-than-their-witness.md)** by that rule, and so is the step while a server with under 16 samples is down.

## No argument ("no fix was tried", or "it stays open")

- **challenges_disarm_the_sound_majority** ([since fixed](bugs/windows/challenges-disarm-the-sound-majority.md), by the sturdier rule). A regression from 0.5.0, so step 3 applies. `most_heard_` is half a poll after the first host (hosts_ahead.cc), so two frozen hosts
  can still outnumber the one sound host heard so far. Rule: challenge nobody before `all_heard_`. Four sound hosts then need four against them, and there are three.
  It costs a jumped host about 0.7 s more. Sturdier: a challenged host widens its reads, but still hands back its old span, so that no challenge changes a vote.
- **reopening_on_cold_standby_takes_a_copys_gap** ([since fixed](bugs/postgres/reopening-on-cold-standby-takes-a-copys-gap.md), by another rule). `begin_timeline` takes a missing label for "was used". Rule: with no backup_label.old, a promotion is not `is_alone`, so reopening
  refuses; a superuser can still delete the gap. `cp` can also bring along an old label, which needs a case of its own.
- **unrelated_subscription_takes_dumps_gap** ([since fixed](bugs/postgres/unrelated-subscription-takes-dumps-gap.md), by another rule). marks.c:141 deletes the gap before anything has arrived. Rule: keep it until a published stamp continues the original's numbers
  (put its `txn_base` in the manifest; version 4's are random over 2^44), or a superuser deletes it. A quiet publisher's subscriber keeps a needless gap.

## The argument stands

- **jump_while_cut_off_no_window.** But its cautious branch is overpriced. The list could give each silence a margin, not a window: the hull of the old span aged forward and the
  new one aged back holds the time under any one jump. `order` would lose only pairs within milliseconds, not "everything within any cut".
- **only-host-jumps-beside-stepped-servers**, **nearly_all_near_hosts_set_the_time**, **change_reaches_unnoted_stray**: I found no evidence in reach.
- **segments_miss_a_step_after_a_kill.** It stands for a step. The 5 s after a kill could shrink to milliseconds: ExecStopPost, or a watcher in its own unit, outlives the kill.
- **backup_misses_eras_of_0_4_0.** Its hosts are of 0.4.0, and have no file. Refusing an unattended era doesn't help by itself, since the word gives no floor either.
- **disk_image_answers_for_lost_commits** and **earlier_releases_dump_answers_for_lost_commits.** The runs do look alike. But each row names a cautious branch that only refuses reads
  (the times when the server was down; those after an old dump's last commit), by a gap that a superuser can delete. Under step 4 these are choices of cost, and should be called so.
  The dump's branch [was since taken](bugs/postgres/earlier-releases-dump-answers-for-lost-commits.md). The image's [would break P8](what-a-database-cannot-tell.md#why-a-restart-adds-no-gap).

## Packet stamps (K36; an assumption, with no bold row)

No check can tell the runs apart, but a fix exists: the journal's third option is "never" wrong, and was built. It was taken out because the median half-width rose from 0.058 to 0.086 ms,
past one-site.toml's limit. Step 4 says to keep such a fix and record its cost. [It is now back](bugs/steps/slews-that-cancel-misplace-a-stamp.md).

## Added by ce595169, during the review

- **A step by whole pulses while a server with under 16 samples is down: no argument.** measurements.cc has the rule, and withholds it by `samples_.size() == kSamplesKept`, to spare noisy
  receivers width. Rule: drop that condition, or make the stop harmless only if its drift is under 0.4 of a declared period.
- The journal now weighs challenges_disarm_the_sound_majority against the older bug, as step 3 asks. That still doesn't show that it can't be fixed.
