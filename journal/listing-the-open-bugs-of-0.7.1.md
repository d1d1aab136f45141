# Listing the open bugs of 0.7.1

**The problem.** An audit by a model found 142 known bugs in 0.7.0's documents, cases and journal. The page that claimed to list them all lacked 76, and 79 had no test.
The patterns in `open.toml` mostly named a kind of failure and no size, so an open bug could get any amount worse. Testers, also models, then found more than this release could mend.

## The new open cases

No fix was tried for these, beyond the testers' own trial patches. The causes and rules are the testers', and some rest on reading alone.

| case | cause | a rule to try |
| --- | --- | --- |
| `json_add_leaves_no_record`, a loss | A command notes the roster from before its change. Only the look for its text notes the new one, and `--json` skips that. | A command notes its own change, from the steerer's answer, before it exits 0. |
| `check_passes_before_removed_voters_hand_over` | Queued changes hold back the table of scopes, and until it is saved no scope says that it is changing. | A scope is changing whenever its voters differ from what the roster asks for. |
| `busy_administrators_keep_a_new_region_unsteered` | Each queued request puts that table off by another 500 ms. | The table gets its turn after a bounded wait. |
| `runbooks_replacement_ends_a_sites_scope` | `member remove` warns only once the change is saved. | Refuse a removal that ends a scope which hosts read, as `wait-to-stop` does. |
| `changes_of_members_widen_a_sites_scope` | Each generation of voters begins a term, which allows for lost frames. | A steerer that renews its own term keeps its last frame. |
| `move_that_is_taken_back_leaves_a_cut` | Each server accepts a move by itself, and drops it only when the roster changes. | A redirect lapses unless the new address keeps answering. |
| `many_commands_at_once_starve` | A change of several datagrams starts again whenever another wins. | Back off after a lost race, and say so. |
| `new_member_beside_slow_disks_stops_a_sites_frames` | A voter drops its token on hearing of a generation, and gives the next only after a save. | Save first, and leave the old generation afterwards. |
| `takeovers_beside_slow_disks_stop_the_frames` | Each steerer counts only saves of its own epoch. | A saved horizon counts under any epoch. |
| `regions_of_dead_sites_overload_every_steerer` | The steerer calls each ending scope's dead voters without end, and each event steps all such terms. | Back off, and step only the terms that are due. |
| `stalled_followers_depose_a_sites_steerer` | Voters on standby give way to anybody, and the outsider can be one. | Voters on standby and a few stalled ones are no quorum. |
| `short_takeover_leaves_a_far_region_unsteered` | A voter calls a candidate deaf after `takeover_ms`, which is less than a round trip. | Wait for the longest round trip. |
| `deaf_steerer_starves_a_new_disk` | Each heartbeat ends a server's inquiries, and makes the steerer its source. | A server with no roster keeps asking. |
| `reboots_double_a_regions_width` | A new steerer gives a rebooted anchor a reserve of 0, so a sound route counts as a fault. | An anchor with no reserve takes its site's. |
| `restart_within_the_holdover_ends_the_era`, `hosts_widen_on_after_two_servers_return` | Hosts and frames go by the hull of two servers that have drifted apart. | Make frames while each of the two can be read. |
| `hosts_never_look_past_eight_sites` | A directory has eight contacts, and a live seed names the same eight again. | Contacts that fail make room. |
| `floors_of_32_sites_stall_every_server` | Each look-up of a floor hashes names again. | Hash them once for each roster. |
| `new_port_takes_agent_out_of_its_vrf` | Disconnecting a socket also unbinds its device. | Take a new port with a new socket. |
| `reload_signal_ends_holder_and_exporter` | Neither handles SIGHUP. | Every long-lived process takes or ignores it. |
| `shared_instance_label_silences_dead_cluster`, `double_scrape_silences_the_majority_alert` | The rules match on `instance` alone, and add up series. | Match all labels, and count servers. |
| `dashboard_has_no_figure_in_the_worst_outages` | The panels have no mapping for a missing series. | Colour that as trouble. |
| `lost_site_makes_status_promise_no_wait` | Skews to a silent anchor keep drifting. | Use none of them. |
| `status_blames_a_true_floor_in_an_outage` | With no era, a link is described by other rates than it was kept by. | One function gives a link's rates. |
| `status_names_a_useless_down_for_after_a_resume` | `status` counts a gap that a resume can't use. | Name the command only for width that a word can remove. |
| `patch_turns_a_goodbye_into_silence` | A server that missed a goodbye keeps the host. | A census passes goodbyes on. |

A script's complaint is its last line, so a known width could have hidden a crash or a wrong read that was printed above it. The cases that record reads now call `require_soundness` first.
The bounds are generous, often twice what was seen or more, since CI plays these beside hundreds of others.

## What has no case

- **Passing delays ratchet the pace.** The script needs 600 agents and quiet cores. Six scenarios with the same spells, with 600 or 2,000 hosts, were never paced in the simulator, and we don't know why.
- **Hosts leave a sound site for its equal.** The script raised its servers' priority. On three shared cores, most cases beside it and its like set no scene. At ordinary priority its control failed too, with 28% of requests going to other sites. So no case raises its priority, and this one stays out.
- **A new host beside strays of many reboots.** That it stays with them follows from reading. In a script, strays rebooted five times and took six changes after each, and a new host heard them first. Once it reached the cluster it was in order with the cluster's hosts, in two runs of two. So the page lists it as suspected.

## Seeds that hid a bug

Any change to packets shifts every run. Three seeds that failed in one build passed a few commits later, so these cases are listed as `sometimes`, and check nothing while their seed passes.

| scenario that passes at its own seed | fails at | open case |
| --- | --- | --- |
| `cut-heals-as-one-of-two-dies` | 1 seed of 16 | `stop-before-a-cut-heals-leaves-a-region-wide` |
| `longer-route-widens-a-site` | 6 of 24 | `longer-route-passes-its-limit` |
| `lone-host-jumps-while-the-far-site-is-silent` | 13 of 200 draws with a jump as large as the step, and 9 seeds of 12 in the worst draw | `step-hides-a-lone-hosts-jump` |
| `one-of-two-servers-jumps-as-hosts-reboot` | 2 of 300 early in this release's work, and 0 of 1,000 later. We didn't trace what changed | none |

The swarm's seed 364 once failed, and passes since its run shifted. Nobody recorded how it failed, so it has no case.

## The README

It has a line for each row of the page. A test that only counted lines would let them drift, and ids would clutter both. So the line is the row's first sentence, and each row was reworded to begin with a sentence that stands alone.
