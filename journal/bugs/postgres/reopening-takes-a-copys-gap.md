# Reopening a promotion reopened a backup's gap too

Found by the tester of clients and connectors, a model. A server came back from a backup of its folder, got a synchronous standby before it took work, and that was promoted and reopened.
A snapshot of [10, 20] then gave [10].

**Cause.** The extension never ran on the restored server, so nothing noted that it was a copy. The standby saw one promotion.

**Fix.** The database notes its first use of the clock after each checkpoint. A promotion can be reopened only if such a note is no older than the server's base backup, whose start `backup_label.old` gives.
Its source had then written any gap of its own.

**Rejected.** Nothing that a base backup copies shows whether its source was restarted on other files. The dates in `backup_manifest` would, but most tools that restore files keep those.

**Cost.** If a database has not used the clock since its standby was made, `reopen_last_promotion` fails there, and the operator must delete the gap. Each use of the clock reads the place of the last checkpoint. That was not timed.
`test_only_the_last_promotion_s_gap_is_reopened` reopened just such a standby, and now makes one commit first.

**Left.** On a standby that is older than the backup, the call rests on the operator's word alone. One that was made by copying a stopped server's files [goes by their age](reopening-on-cold-standby-takes-a-copys-gap.md).

**Tests.** The case `reopening_takes_a_copys_gap`, and `test_one_commit_after_the_base_backup_lets_its_promotion_be_reopened`.
