# A copy of the files answered for times after it

Found by an earlier fixer, a model, by reading. A backup that was started with no promotion gave [10] where the original had shown [10, 20].

**Cause.** Only a new timeline or system id added a gap.

**Fix.** The database remembers its own id, and the inode and birth time of the server's `PG_VERSION`. A change counts as a promotion. A snapshot of
the whole disk keeps all three, and still can't be told from a crash.

**Cost.** A moved folder, or a database made from a template that has the extension, refuses the times from its last snapshot to its first use, until
`reopen_last_promotion`.

**Test.** The case `copied_files_answer_for_lost_commits`.
