# Checks that failed now and then

A model looked for the causes. It played cases while other processes took their cores for 12 or 90 ms at a time on average, for up to 60% of the time.
The machine's hypervisor at times withheld another 40%.

| check | cause | change |
| --- | --- | --- |
| `wall_step_on_two_sites_ends_era` | [A bug](bugs/steps/step-on-a-busy-link-ends-era.md). Starved, it failed 4 runs of 4, and 4 of 8 after the fix. Those four had steps 184 ms apart, or packets over 170 ms late. | It sets no scene if it fails outside the promise's 150 and 80 ms. |
| `wall_step_on_two_sites_too_wide` | A starved script took 163 ms for its steps. | The same. |
| The upgrade from 0.4.0 to level 4 | A cluster is healthy once a majority have saved. A server that stops sooner has a disk of the old format, or a note that names the level. Either way 0.4.0 gives its other remedy. With an fsync of 0.4 s, 2 runs of 2 failed so. | It waits for the disk's format, and asks for that remedy with the note gone. Waiting alone still failed 2 of 2. Both together passed 4 of 4. |
| `cut_off_site_goes_on` | The window was true. The check passed on the clear time *before* the jump, which a new host may not have yet: 3 starved runs of 60. | It asks for clear time after the jump. Its limit of 2 ms still needs a quiet machine, so it has two cores. |
| `upgrade_silences_every_reference` | The kit's NTP source stamped a request when Python woke. chronyd took the wait for an offset, and its bound grew. Of 18 runs, one failed and 8 set no scene. | The source uses the kernel's stamp. Then 12 of 12 passed. |
| Any case in `net` | The kit gave its recorder 0.3 s to start. One that was ended sooner left no counts. | It waits for the recorder. |
| Both cases of strays that outnumber the cluster | Starved hosts are near the limit of 2 ms, and the guard for that looked at one read of each. | It looks at the last second. |
| `frozen_server_obeys_a_lapsed_recover` | A `status` that timed out counted as a roster with no members. | It waits for an answer. |

`freeze_starts_era_ahead_of_date` and the six cases on disproved floors had failed on a starved machine, and their logs were lost.
Each was played 12 times, 8 of them starved, and none ended wrong. Their cause is not known.

With ten or more cases on four cores, `cut_off_site_goes_on` and both `wall_step_on_two_sites` cases still fail at times. The latter also did so within
the promise's conditions as far as the kit can measure them, with steps 95 ms apart and packets 40 to 60 ms late. It can't see how long a server waited to run.

## Measuring the stalls

`kit/stalls.py` now can: a thread on each core sleeps for 5 ms, and notes when it wakes over 5 ms late. A case that is about to call a width or a timeout wrong first asks it.
If a core lost over a tenth of the time in question, the case sets no scene, and must then end right when played alone. No limit has changed, and stalls excuse no read out of order.

| check | cause | change |
| --- | --- | --- |
| `unmasked_remote_reads_wait_for_far_sites` | [A bug](bugs/liars/slow-second-server-makes-a-remote-read-wait.md): a stall of 10 ms failed a read that had 50. | Fixed. It also asks about stalls. |
| `timeouts_restart_the_canvass` | A read needs 16 of its 35 ms. With five cases on two cores, 77 of 141 timed out. | It asks about stalls. |
| `cut_off_site_goes_on` | Spans were over 2 ms in two runs of three in which cores stalled for 30% of the time, and in none of three at 9 to 15%. | The same, unless an answer is wrong or a refusal is missing. |
| the same | With three on two cores, the relay's thread waited for a core 75% of the time, and round trips took 7 to 24 ms. Four runs of eight failed or set no scene. | The kit's threads have the highest priority there. |
| the same | Its one remote read is rightly refused if a stall puts the replies 8 ms apart: 9 of 245 were, on busy cores. | A read that was too wide during a stall doesn't count, and a new handle reads. |
| both `wall_step_on_two_sites` | A server that waits to run lengthens a round trip. | Stalls count towards the promise's 80 ms. |
| both `takeovers_add_up` cases, and `far_sites_loss_widens_a_narrow_site` | On a busy machine they often began too wide, and they judge a growth of 0.4 or 0.8 ms. | They wait up to 20 s for the first width, and ask about stalls. |
| `one_cut_link_widens_a_site_beside_another` | With ten cases on four cores, its widths went from 4.4 to 5.9 ms in the last of nine looks, and by as much in the site's scope. Stalls were not measured then. | It asks about stalls. |
| `split_lets_a_second_server_stop` | Not found: ten starved runs passed. It looked at the alert once, and a slow scrape, query or save would each hide that. | The alert must stay on for 5 s, within 30 more. |

The kernel's counts of time spent waiting for a core, and of stolen time, were tried first. They add up many short waits that do no harm: 137 to 268 ms in the 300 ms after each of ten steps that all went well.
