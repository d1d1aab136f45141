# What a PostgreSQL database can't tell

The extension's fixer, a model, went through what was still open after version 4. Each row has two runs that look alike to the database, and a case that is expected to fail.
Version 5 [takes the cautious branch](gaps-for-restarts-and-old-pasts.md) in the first four rows.

| case | one run | the other | the cautious branch would |
| --- | --- | --- | --- |
| `disk_image_answers_for_lost_commits` | The disk went back to an image, after more commits. | The server was down since the image. Each byte and inode is the same. | refuse, after every restart, all times from the last snapshot or commit to the next use. No read of several servers could then use a time at which one was down. |
| `dump_of_version_two_lacks_a_prepared_commit` | A transaction was prepared during the dump, with a stamp of any age. | None was. The restore sends the same statements. | refuse the whole past of every dump of versions 1 and 2. That breaks P27 and P31 for each such backup. [The times after its last commit](bugs/postgres/earlier-releases-dump-answers-for-lost-commits.md) are refused. |
| `set_sequence_hides_an_earlier_takeover` | Its stamps came by a subscription, which lagged, and the sequence was then set past them. | They came by a restore. Version 2 noted neither. | refuse the whole past of every database that was ever at version 2. |
| `former_writer_has_reopened_a_gap` | A role deleted a gap under version 3, and then lost the right. | A superuser deleted it. | refuse the whole past of every database that had a gap before version 4. |
| `snapshot_during_jump_stops_commits` | All of the host's clocks jumped five minutes just after a sync. | The host has been cut off for five minutes. Its page and clocks are the same. | give no snapshot more than 10 s past the last sync, though the span is good and commits go on. |

## What was weighed

- **The host's name or boot id, for an image.** They change when a volume or a container moves, which is routine, and stay when a disk is rolled back in place.
  [A second file's inode](bugs/postgres/copied-files-answer-for-lost-commits.md) has no such false alarms, and was added. It catches only tools that replace files.
- **A number above the database's own sequence, for a takeover.** It shows only until the former subscriber's own numbers pass it, which they must before it can commit safely. It would also close the past after each sound move. It was [added later](bugs/postgres/earlier-releases-takeover-has-no-gap.md), at that cost.
- **Committing below a snapshot from a jump.** That changes the snapshot. Committing above it without the wait breaks the order with other servers.

## Why a restart adds no gap

The cautious branch for a disk's image only refuses reads, but it can't tell that image from any crash or restart. It would break these promises in plain use:

- P8: `read_at` waits for a prepared transaction "also across a crash". No time at or above its proposal is closed while it is prepared, so each such T would lie in the gap, and be refused instead.
- P5: the same T on several servers reads one instant. One server's restart would take all times from its last snapshot to its next use from every such read, for good. For a quiet database that may be days.
- P12 and P26 name the gaps, and none comes from a restart. To get those times back a superuser would have to act after each one.

A clean stop is no way out: the case's image is of a cleanly stopped server. Evidence would have to be kept off that disk, and the extension has only the agent's page, on the same machine.

## Holes that only the update closes

PostgreSQL loads the library when a session first calls one of its functions. At version 3, `DELETE FROM spanclock.gaps` calls none, and at version 2 neither does the trigger that runs owners' code when stamps are deleted.
So no library can refuse them unless it is preloaded, which installing doesn't require. But [`read_at` refuses](bugs/postgres/writer-reopens-a-gap-before-the-update.md) where a role could have deleted a gap.

Each DDL command does load it, so [the worst hole of version 2](bugs/postgres/definer-trigger-gives-rights.md) is now closed without an update.
Having the library run the update itself was rejected: it would stop the sessions and standbys that still have the old files, and update publishers before their subscribers.
