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
