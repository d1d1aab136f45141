# Finds in the fixes for version 4

A tester of those fixes, a model, found these. Each has a case of its name.

| mended | new with those fixes | cause | rule, and its cost |
| --- | --- | --- | --- |
| `standbys_backup_before_the_update_has_no_gap` | no | A standby's backup names the timeline of its last restartpoint, so it passed for promoted, and gave a wrong snapshot. | Such a label shows no promotion. The update now adds a gap on a server that was truly promoted from one, too. |
| `takeovers_reopening_takes_a_copys_gap` | no | A copy and a takeover counted as one promotion, so reopening gave a wrong snapshot. | Together they can't be reopened. |
| `crash_forgets_first_snapshot` | no | If its time was closed already, a snapshot's note was not flushed. | A snapshot waits for that note too: at most one more flush. |
| `update_on_backup_adds_gap_at_every_use` | yes | A session remembered a use that the update had since erased. | Adopting the files always notes the use. |
| `vacuum_holds_up_snapshots_under_version_two` | yes | A vacuum's lock conflicts like a writer's. | Vacuums aren't waited for. |
| `manifest_stops_binary_subscription` | yes | An empty `int2vector` can't be received in binary. | It always has an element. |
| `discard_deadlocks_with_subscribers_worker` | yes | The worker locks the ledger and then the gaps, and a discard goes the other way. | The gaps aren't read where no snapshot was ever given. |

These were mended later. Each has a file in this folder.

| case | cause |
| --- | --- |
| `reopening_on_cold_standby_takes_a_copys_gap`, a wrong snapshot | A standby that was made with `cp` has no label. |
| `unrelated_subscription_takes_dumps_gap`, a wrong snapshot | `delete_dumps_gap` takes any publisher for the dump's original. |
| `discard_deadlocks_where_snapshots_were_given` | The order of locks above. It also holds for a database that was in use before its update. |
| `xml_beside_generated_column_loses_the_past`, `new_attribute_after_restore_loses_the_past` | The checksum covers the text of all columns, which a round trip or a new attribute changes. |
| `retention_on_seeded_subscriber_closes_its_past` | The manifest is compared at the takeover, after a discard has removed rows. |
| `recreated_extension_closes_subscribers_past` | The discard for a dropped extension is added at the first use, which is the takeover. |
