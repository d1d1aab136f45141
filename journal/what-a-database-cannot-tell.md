# What a PostgreSQL database can't tell

The extension's fixer, a model, went through what was still open after version 4. Each row has two runs that look alike to the database, and a case that is expected to fail.

| case | one run | the other | the cautious branch would |
| --- | --- | --- | --- |
| `disk_image_answers_for_lost_commits` | The disk went back to an image, after more commits. | The server was down since the image. Each byte and inode is the same. | refuse, after every restart, all times from the last snapshot or commit to the next use. No read of several servers could then use a time at which one was down. |
| `earlier_releases_dump_answers_for_lost_commits` | The dump was made just after its last commit, and more followed. | It was made an hour later, and snapshots were given in that hour. The restore sends the same statements. | refuse all times after the last commit in every dump of versions 1 to 3, so backups would lose snapshots that they hold today. |
| `earlier_releases_takeover_has_no_gap` | Its stamps came by a subscription, which lagged. | They came by a restore. Version 2 noted neither. | refuse the whole past of every database that was ever at version 2. |
| `snapshot_during_jump_stops_commits` | All of the host's clocks jumped five minutes just after a sync. | The host has been cut off for five minutes. Its page and clocks are the same. | give no snapshot more than 10 s past the last sync, though the span is good and commits go on. |

## What was weighed

- **The host's name or boot id, for an image.** They change when a volume or a container moves, which is routine, and stay when a disk is rolled back in place.
  [A second file's inode](bugs/postgres/copied-files-answer-for-lost-commits.md) has no such false alarms, and was added. It catches only tools that replace files.
- **A number above the database's own sequence, for a takeover.** It shows only until the former subscriber's own numbers pass it, which they must before it can commit safely. It would also close the past after each sound move.
- **Committing below a snapshot from a jump.** That changes the snapshot. Committing above it without the wait breaks the order with other servers.

## Holes that only the update closes

PostgreSQL loads the library when a session first calls one of its functions. At version 3, `DELETE FROM spanclock.gaps` calls none, and at version 2 neither does the trigger that runs owners' code when stamps are deleted.
So no library can refuse them unless it is preloaded, which installing doesn't require. The case is `writer_reopens_a_gap_before_the_update`.

Each DDL command does load it, so [the worst hole of version 2](bugs/postgres/definer-trigger-gives-rights.md) is now closed without an update.
Having the library run the update itself was rejected: it would stop the sessions and standbys that still have the old files, and update publishers before their subscribers.
