# What became of the known bugs of 0.5.0

A model drew these 147 from that release's manual, cases and journal. Names in code type are cases under tests/cases. The README's known issues describe those that are open.

| | what happened | state | case or record |
| --- | --- | --- | --- |
| K1 | A change of members or settings exits 0, but is saved only on a removed server. | open | `change_reaches_unnoted_stray` |
| K2 | An acknowledged change of members is lost. | open | `all-disks-go-back-past-a-change` |
| K3 | An acknowledged change is lost although one disk still has it. | open | `only_disk_with_a_change_is_silent` |
| K4 | An acknowledged change is lost by `recover`. | open | `recover_loses_what_only_the_dead_saved` |
| K5 | Stamps in a site's scope are out of order, by 2.7 ms in the case. | fixed | `all-disks-go-back-past-level-4`, if a host of 0.6.0 has seen level 4 |
| K6 | A scope's stamps are out of order, or go back. | open | `former-voters-are-restored-in-a-cut` |
| K7 | Hosts read wrongly, and both sides may acknowledge changes. | open | `strays-among-hosts-that-missed-the-change` |
| K8 | Stamps go back after a restore, with right wall clocks. | open | `backup_misses_eras_of_0_4_0` |
| K9 | A server votes twice, and an acknowledged change is lost. | open | `restored_memory_votes_twice` |
| K10 | Changes that copies of the servers acknowledged are lost. | open | `originals_go_on_without_their_copies_change` |
| K11 | A stray's roster wins over the cluster's. | open, with no case | what-no-server-can-tell.md |
| K12 | A PostgreSQL snapshot or dump can differ from what was shown before. | partly fixed | what is left: `disk_image_answers_for_lost_commits`, `set_sequence_hides_an_earlier_takeover`, `dump_of_version_two_lacks_a_prepared_commit` |
| K13 | Two PostgreSQL servers give different snapshots for one time. | partly fixed | what is left: `disk_image_answers_for_lost_commits`, `set_sequence_hides_an_earlier_takeover`, `dump_of_version_two_lacks_a_prepared_commit` |
| K14 | A minority of frozen hosts (4 of 14) may still set a site's time after its servers reboot. | fixed | `paused_servers_count_only_the_first_hosts` |
| K15 | A server takes pins of an ended era. | fixed | bugs/eras/late-pin-revives-an-ended-era.md |
| K16 | `recover` exits 0 with no effect, or acts after it has failed. | partly fixed | bugs/recover/word-stays-armed-after-its-command.md; its third form was not tried |
| K17 | A host that `hosts --forget` retired, with exit 0, is listed again and fails `status --check`. | fixed | `forget_misses_cut_off_server` |
| K18 | `utc` commands can give a bound or a date on too little evidence. | fixed | bugs/utc/copy-of-a-log-counts-twice.md, bugs/utc/convert-uses-another-eras-entry.md |
| K19 | Reads are out of order. | partly fixed | `seed-510030642` and `wild_host_beside_stepped_servers` pass; left: `only-host-jumps-beside-stepped-servers` |
| K20 | A host that has jumped goes on reading wrongly although it syncs, and reports no window. | partly fixed | `seed-510030642` and `wild_host_beside_stepped_servers` pass; left: `only-host-jumps-beside-stepped-servers` |
| K21 | A host reads wrongly, and never reports a window. | open | `jump_while_cut_off_no_window` |
| K22 | Sound hosts read out of order after their servers reboot, although most hosts are right. | open | `nearly_all_near_hosts_set_the_time` |
| K23 | Stamps go back after a restore. | partly fixed | bugs/eras/every-wall-clock-slow-after-a-restore.md; left: `word-beside-a-clock-that-lost-under-a-minute` |
| K24 | A new era begins below old stamps after a restore. | fixed | `furthest-wall-clock-is-silent-after-a-restore` |
| K25 | Reads are out of order, or in an ended era. | open | `too_wide_host_reads_again` |
| K26 | A freeze is hidden although an agent runs or has just run. | fixed | bugs/steps/quick-step-back-hides-a-freeze.md, from the agent's next look on |
| K27 | Any host reads wrongly after all servers reboot. | partly fixed | left: `half-of-many-hosts-wrong-alike-hand-back` |
| K28 | `order --doubtful` proves a false order. | fixed | bugs/windows/reboot-hides-a-jump-that-no-agent-saw.md |
| K29 | A doubtful window may be missed or too short. | fixed | bugs/windows/restart-ends-an-open-window-early.md |
| K30 | A host reads wrongly until its next sync. | open | `host_jumps_between_syncs` |
| K31 | Any host reads wrongly. | open | `two-servers-of-a-site-jump-alike` |
| K32 | Any host reads wrongly. | open | `unmasked-server-jumps` |
| K33 | Reads are out of order after a freeze of 3 ms. | open | `frozen-peers-wall-clocks-set-late` |
| K34 | Reads are out of order after a freeze of 3 ms. | open | `site-frozen-and-no-wall-clock-set` |
| K35 | Any host is wrong by the length of a freeze. | open | `two-sites-and-a-host-frozen-together` |
| K36 | One sync is wrong by the smaller correction. | fixed | bugs/steps/slews-that-cancel-misplace-a-stamp.md |
| K37 | A reader of ClockBound's segments is wrong by the size of a step, a fast slew or a suspend. | open | `segments_miss_a_step_after_a_kill` |
| K38 | An epoch is reused, or falls. | open | `second-start-from-old-disks-lowers-the-epoch` |
| K39 | A reference's interval misses UTC. | partly fixed | what is left: `pulses_locked_to_a_wide_receiver_miss_utc` |
| K40 | UTC is wrong, by 2 s in one record. | open | `cut_off_host_keeps_a_wrong_utc` |
| K41 | `recover --no-host-survived` is taken although a host in reach can still read, so two eras give stamps. | open | `recover_overlooks_slow_agent_of_0_4_0`; an attempt failed: bugs/upgrades/recover-overlooks-slow-agent-of-0-4-0.md |
| K42 | A false `recover` is obeyed though hosts could contradict it. | fixed | `false-recover-at-a-voter` |
| K43 | An acknowledged change is undone, and two halves give contradictory stamps. | open | `false-recover-behind-a-complete-cut` |
| K44 | Two eras give stamps out of order. | open | `false-word-that-no-host-survived` |
| K45 | Spans are wrong by a floor's excess, with no alarm. | open | `floor-beaten-one-way-only` |
| K46 | A floor that was shown to be false is used again. | partly fixed | bugs/floors/reboot-restores-disproved-floor.md, bugs/floors/reboot-restores-a-servers-disproved-floor.md; left, with no case: jitter |
| K47 | A local user with no key keeps a server from starting, or makes chronyd follow a false time. | partly fixed | under systemd; left: `local_user_takes_servers_port` |
| K48 | Someone with no key takes hosts and remote reads past 5 ms. | open | `flood_past_five_ms` |
| K49 | Someone with no key crowds out commands, and servers' own packets. | fixed | `flood_crowds_out_commands` |
| K50 | The holder of one host key chooses any later time for the whole cluster. | no bug | it needs a stolen key, which docs/security.md excludes |
| K51 | The holder of one host key, alone, stops a cluster from coming back, or misleads it. | no bug | it needs a stolen key, which docs/security.md excludes |
| K52 | Any host, or any program that may make remote reads, forges the time for all hosts with the same key. | no bug | it needs a stolen key, which docs/security.md excludes |
| K53 | One server that is taken over, or a removed one, breaks every promise. | no bug | it needs a stolen key, which docs/security.md excludes |
| K54 | A server sends a larger reply to a forged address. | partly fixed | queries of older commands can still be replayed, with no case |
| K55 | Any PostgreSQL role stops a subscription until it is seeded again. | partly fixed | `ended_restore_stops_subscription`; an earlier `read_at` still stops it |
| K56 | Any PostgreSQL role runs code as the superuser, or crashes the server. | partly fixed | left: `former_writer_has_reopened_a_gap` |
| K57 | A program dies of SIGBUS. | partly fixed | left: `cut_page_ends_reader_that_masks_later` |
| K58 | All reads are refused until a new era, about 18 minutes. | open | `makestep_one_machine_at_a_time` |
| K59 | All reads are refused until a new era. | open | `safe_stepping_ends_era_of_one_server` |
| K60 | All reads are refused until a new era. | open | `steps_within_250_ms_end_era` |
| K61 | All reads are refused until a new era. | open | `step_of_two_sites_beside_two_hosts_ends_era` |
| K62 | All reads are refused until a new era. | a lead, not yet tried |  |
| K63 | All reads are refused until a new era, or until an operator acts. | open | `long_stop_needs_an_operator` |
| K64 | Reads are refused for up to 18 minutes. | open | `servers-reboot-beside-two-hosts` |
| K65 | Rebooted servers get no time from any number of hosts. | open | `snapshot_clones_have_one_vote` |
| K66 | `recover --trust-wall-clocks` is refused, and the servers wait for an era. | fixed | `backup-of-an-eras-first-frame` |
| K67 | `recover` times out and nobody steers 75 s later, or it says that two sound hosts disagree. | open | `seed-142029646` |
| K68 | After a restore, `recover` can't go on: it asks for `--down` with a name that it doesn't know. | fixed | `stray_hides_silent_member_from_recover` |
| K69 | A cut-off site or region refuses reads in its own scope after 12 minutes, and passes 20 ms within one. | open | `cut-off-site-widens-its-own-scope` |
| K70 | A site or region widens and waits for an era, though its hosts can read. | did not reproduce | `seed-41001665` passes at forty seeds |
| K71 | A site of two servers widens in its own scope, and waits 17 minutes. | open | `site-of-two-loses-one-disk` |
| K72 | A scope waits 17 minutes for an era, where level 3 doesn't. | open | one form: `replacing_a_dead_server_ends_the_sites_scope` |
| K73 | Reads are refused, waits are too long, or spans too wide. | open | tests/sim/scenarios_test.cc names the failing seeds among the first 300 |
| K74 | A host rejects the cluster until it reboots. | fixed | `host_rejects_the_era_after_a_restore` |
| K75 | 3,000 cold hosts get no time in 120 s. | did not reproduce | in one simulated run of three such servers, all 3,000 had the time after 9.4 s |
| K76 | Hosts don't find their servers. | a lead, not yet tried |  |
| K77 | `recover --trust-hosts` is refused because a host "gets new frames from elsewhere", though all servers answer. | a lead, not yet tried |  |
| K78 | `key rotate retire` cuts a machine off. | open | `retire_cuts_off_rare_remote_reader` |
| K79 | A handle is refused for a while. | open | `idle_handle_covers_a_step_twice` |
| K80 | A PostgreSQL subscription stops on a duplicate key. | partly fixed | left: `earlier_releases_numbers_stop_subscription` |
| K81 | `read_at` refuses a restored database's whole past. | fixed | `promotion_after_restore_refuses_whole_past` |
| K82 | A former subscriber refuses times after `reopen_last_promotion`. | partly fixed | left: `subscriber_used_after_seeding_stays_closed`; a fix was withdrawn, since it could reopen lost commits |
| K83 | `read_at` waits for good. | open | `forgotten_prepared_transaction_holds_up_snapshots` |
| K84 | PostgreSQL commits or DDL fail, wait or deadlock. | fixed | the cases of row 32 |
| K85 | `ATTACH PARTITION` fails with 55P03 or 40P01, blocks readers and writers, and ends a standby's queries. | open | `attach_fails_beside_a_long_reader`; no attempt yet |
| K86 | All stamped commits fail with 22023 for as long as a jump was. | open | `snapshot_during_jump_stops_commits` |
| K87 | Server pods never stop until someone ends their wait by hand. | a lead, not yet tried |  |
| K88 | A reference with a sound receiver stays `unsynchronized`, so gives no UTC. | partly fixed | left: `lone_receiver_waits_at_first_setup` |
| K89 | UTC is refused. | open, with no case | bugs/utc/thaw-refuses-utc.md; a fix broke four cases, and was undone |
| K90 | Spans stay wide for 2.3 times the outage, unless an operator runs `recover --down-for`. | open | `restart_of_most_servers_stays_wide` |
| K91 | Spans stay as wide as they grew, though most servers kept running. | open | `paused-server-returns-after-the-election` |
| K92 | A half-width leaps from 0.08 to 4 ms. | fixed | `seed-510036359` |
| K93 | A half-width grows 50 µs faster than drift allows. | fixed | `seed-510009476` |
| K94 | A half-width leaps by 0.9 ms. | fixed | `seed-41004868` |
| K95 | 516 of 50,000 fresh seeds fail on something other than safety, at the default level. | open | tests/sim/scenarios_test.cc names the failing seeds among the first 300 |
| K96 | The audit fails seven runs of nine: `heals_in_time`, `healthy_width`, `outputs_answer`, `stays_up` (10 ms after 90 s), and `stranded_refuses` (`CLOCK_BREAK` for `TOO_WIDE`). | a lead, not yet tried |  |
| K97 | All hosts are past 5 ms for minutes. | open | `one_stale_host_widens_cluster` |
| K98 | A site's scope widens toward 125 ms, for many minutes. | open | `init-disks-leave-scope-wide` |
| K99 | Hosts are 11 to 130 ms wide, and narrow slowly. | open | `seed-142007047`, `seed-142018656` |
| K100 | Spans stay at half of a freeze. | no bug | the second exception on width allows it; `only-timed-site-freezes-beside-a-voter` |
| K101 | Spans stay wide for many minutes. | open | `jump-beside-one-server-and-two-hosts` |
| K102 | A site stays wide after one of its two servers has lied. | open | `seed-71017338`, `seed-143007822`, `seed-91003277` |
| K103 | Some hosts widen by 0.3 ms a second for as long as a cut lasts. | open | `cut-between-two-servers-widens-hosts` |
| K104 | Hosts reach 6 ms. | open, with no case | 12 simulated draws: in two, of five and six cuts, some servers passed 4.4 ms. The judge binds no host there |
| K105 | Hosts narrow slowly after a congestion of all links. | open | `site-stops-during-a-congestion` |
| K106 | A site stays wider than its share. | open, with no case | two simulated sites whose link grew to 8 ms shared it within 100 s; more sites were not tried |
| K107 | Other sites' own scopes widen for seconds, or take up to 10 s to narrow. | open | `lost-site-widens-the-scopes-of-others`, `linking-site-returns` |
| K108 | A far host loses its floors, with an alarm, until it reboots. | open | `brief_jump_costs_the_floor_for_good` |
| K109 | Hosts take over 3 s to recover. | open | `reboots-between-long-frames` |
| K110 | A rebooted host's first read takes up to 3.6 s. Remote reads in a narrower scope also timed out twice, just over 3 s after their servers rebooted. | partly fixed | left on starved machines: `first_span_after_handback` |
| K111 | A true `recover --down-for` leaves spans three times as wide: 0.186 ms, where 0.4.0 has 0.064 with no word. | fixed | `seed-1475` |
| K112 | A region's scope widens by up to 0.3 ms a second in all its sites. | open | `lossy-site-widens-its-whole-region` |
| K113 | A new region starts near the refusal limit (243 ms), and takes minutes to narrow. | open, with no case | no attempt yet |
| K114 | A region's scope starts at three times the cluster's width. | open | `region-that-comes-back-starts-wide` |
| K115 | Hosts are wider than their network allows. | open | `seed-23`, `seed-57` |
| K116 | Reads of 39 ms in a scope. | fixed | the judge no longer has that excuse, and seed 71 passes |
| K117 | A site's scope stays wide after a cut has healed: 11 ms, 2.6 ms, or 21.5 where 20.9 is allowed. | open | `servers-replaced-in-a-cut-stay-wide` |
| K118 | A million hosts have 1.00 to 1.25 ms, where 0.4.0 has 0.57 to 0.71. The limit is 0.5. Cause unknown. | open, with no case | an aim for speed or scale |
| K119 | Harrowgate misses its limit of 4.25 ms in two runs of three (4.276, 4.260). 0.4.0 meets it in all three. | open, with no case | an aim for speed or scale |
| K120 | The target of 250,000 hosts holds none of its seven limits. | open, with no case | an aim for speed or scale |
| K121 | Steerers are deposed with no fault: a false takeover under load, which the brief names. | open, with no case | no attempt yet |
| K122 | 4 to 7% of the hosts of sound sites leave them, or widen, for seconds. | open, with no case | no attempt yet |
| K123 | Healthy hosts are past 5 ms. | open | `sites-twenty-ms-apart` |
| K124 | `./dev bench commands` fails three times of three: `status --check` exits 4. The script discards the reason. | did not reproduce | at its two smaller sizes; the largest was not run |
| K125 | `bench busy` has 2.34 and 2.63 times the idle width (limit 2). Waits miss a p99 of 500 µs in Java (1,527), Rust (684) and Go (580). Replies on veth fell from 0.9 to 0.62 of chronyd's, and by AF_XDP from 1.9 to 1.38. | open, with no case | an aim for speed or scale |
| K126 | A reference stays wide for four hours. | open | `receiver_mended_while_server_is_down` |
| K127 | Cluster time approaches UTC at 35 to 49 ppm, not 50. With an anchor away it is 25. | open | `lean-slowed-by-jitter` |
| K128 | `--trust-wall-clocks` puts stamps up to an hour ahead of the date. | open | `one-fast-wall-clock-leads-the-era` |
| K129 | Commands mislead or refuse good input. | partly fixed | the rest was not tried |
| K130 | Monitoring misses or misnames a fault. | open | `lone_server_is_said_to_be_outvoted`. By reading, an empty `.seen` stops `found` on purpose, and the error names the remedy. The other two parts were not tried |
| K131 | Reads are out of order after `recover --down-for` with too long a duration. | partly fixed | bugs/recover/down-for-reaches-past-the-disks-last-frame.md |
| K132 | A `--down-for` that was true when given is applied to a later gap. | fixed | `running_recover_vouches_for_the_next_outage` |
| K133 | `order --doubtful` can prove a false order although no list was lost. | partly fixed | bugs/windows/suspend-lists-a-jump-forward-as-clear.md; an older image is left, with no case |
| K134 | A sound host reports a doubtful window, because a false floor stays in use. | open | `longer-path-hides-a-false-floor` |
| K135 | `recover --trust-wall-clocks` is taken on disks that the operator's own `admin.toml.seen` shows to have missed an era, and on the files from `init`. | fixed | bugs/eras/slow-wall-clocks-after-a-restore.md |
| K136 | No command ends the wait for an era. | fixed | by the unit tests of `decide` |
| K137 | `status` names a command that doesn't help, against the promise in docs/guarantees.md. | fixed | `status_names_down_for_after_a_power_cut` |
| K138 | A cluster that is upgraded straight from 0.1.0 gives no time for 19 minutes. | fixed | `recover --down-for` ends the wait; tests/upgrade/stored.py |
| K139 | A host refuses all reads after any step of its wall clock, even a small one back. | open | `step_back_refuses_without_an_agent` |
| K140 | Reads in a site's or region's scope are refused although the host reaches working servers of that scope. | open | `site-that-reboots-in-a-cut-refuses` |
| K141 | Hosts are 46 ms wide, and the test allows them 290 s to get under 5 ms. | open | `reboot-of-all-servers-stays-wide` |
| K142 | Spans stay wide although the operator gives a true `--down-for`. | open | `short-outage-loses-a-long-ones-credit` |
| K143 | Hosts took 8.5 s to narrow, where 0.4.0 took 0.9. Not traced. | open | `reboots-in-a-row-add-up`. Four simulated reboots leave 4.3 ms, as in 0.5.0, where 0.4.0 has 1.6 |
| K144 | Hosts reach 7.9 ms within 40 s, though one site should stay narrow. | did not reproduce | in the simulator, the steerer's site kept 0.56 ms through a cut of 70 s. Only the other widened |
| K145 | Widths are worse than before the work on half-broken sites. | did not reproduce | `lopsided` has 2.48 to 2.60 ms at seeds 1 to 8. The step was not tried |
| K146 | Seeds fail on width, and were never traced. | open, with no case | 150014672 and 150014786 still fail on width. The other five pass, though the draws have changed since |
| K147 | Frames stop, and all hosts widen. | open | `failing-disks-stop-the-frames` |
