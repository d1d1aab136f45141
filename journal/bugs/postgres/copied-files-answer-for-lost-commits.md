# A copy of the files answered for times after it

Found by an earlier fixer, a model, by reading. A backup that was started with no promotion gave [10] where the original had shown [10, 20].

**Cause.** Only a new timeline or system id added a gap.

**Fix.** The database remembers its own id, and the inode and birth time of the server's `PG_VERSION`. A change counts as a promotion. A snapshot of
the whole disk keeps all three, and still can't be told from a crash.

A backup that `rsync` copied back kept `PG_VERSION` too, since that never changes. So `global/pg_control`, which changes at each checkpoint, now counts as well.

**Cost.** A moved folder, or a database made from a template that has the extension, refuses the times from its last snapshot to its first use, until
`reopen_last_promotion`.

**Tests.** The cases `copied_files_answer_for_lost_commits` and `files_copied_back_answer_for_lost_commits`. `rewound_primary_changes_snapshot` tries `pg_rewind` in four ways, and found nothing wrong.
