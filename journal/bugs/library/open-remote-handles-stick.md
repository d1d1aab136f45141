# Open remote handles stuck, and new ones timed out beside working servers

Found by four testers, all models, on real processes. No answer was wrong. [The design](../../remote-handles-keep-their-progress.md) has the rules, the options and the costs.

| case | before | cause | after |
| --- | --- | --- | --- |
| `remote_handle_never_reads_again_after_a_cut` | 3 or 4 of 8 handles stuck for good | A read of 1 s counted as a pause, which began a canvass's tries again. The canvass was for a floor. | 0 of 8 |
| `floor_stalls_rare_remote_reads_in_holdover` | 40 of 40 reads failed | The same canvass, though a remote read takes no credit for floors. | 0 of 40 |
| `far_seed_ties_a_remote_handle_to_its_dead_site` | 5 to 10 of 40 stuck | Each timeout withdrew its requests, so dead servers never missed a round. | 0 of 40 |
| `remote_guest_never_leaves_its_dead_site` | 8 of 8 stuck | The second answer for a move came between reads, and was dropped. | 0 of 8 |
| `long_remote_wait_misses_a_new_key` | hung | Keys were loaded only as a read began. | ends 0.5 s after the cut |
| `idle_remote_handle_never_finds_moved_servers` | 30 of 30 calls failed | Names were resolved once. | 0 |
| `new_remote_handles_time_out_beside_dead_servers` | 1.95 s | Any silent server doubled the rounds. | 0.4 s |
| `old_seed_fails_every_new_handle_of_a_lost_site` | 1.9 to 2.0 s | The same, through an old seed's tries. | 0.4 s |
| `new_handles_in_a_cut_site_ask_far_seeds_first` | 16 to 19 of 200 over 1 s | Seeds were asked one at a time. | 0 of 200 |
| `old_seed_fails_a_remote_read_each_minute` | a stall of 0.3 s each minute | Late replies were not heard, so one read a minute waited for all seeds. | none |
| `cold_remote_reads_use_up_descriptors` | 1,024 descriptors | Each read had up to twelve ports of its own. | 10 |
| `dropped_privileges_end_a_remote_wait` | `CONFIG` | `open` didn't note which edition of the key's file it had loaded. | the wait ends well |

**Tests.** Those cases, `RemoteDraws.*`, and in the library `Remote.ADeadPortIsLeft*`, `Remote.ACrowdRidesOut*` and `Remote.ItFollowsTheSeedsInItsFile`.
