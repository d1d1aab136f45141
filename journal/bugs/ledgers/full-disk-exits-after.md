# A command's own failure exited as an answer

Found by three testers, all models. With its output on a full disk, or no room for a thread, `order --pair` exited 1,
which means "after". `member remove` and `settings set` exited 1, "refused", with their change saved.

**Cause.** `main` gave 1 to lost output and to every unexpected exception.

**Fix.** Those exit 2, or 3 in a command that makes changes, which first finishes its work. A closed pipe, a closed
stream and a limit on a file's size take the same path, where a signal used to end the command at any point.

A second look found two more: `init` exited 1 on a full disk, and `utc convert` gave its answer's code beside lost output.

**Cost.** `spanclock ... | head` may now print an error and exit 2, where it died of SIGPIPE.

**Test.** `full_disk_exits_after.py` and `order_says_after_at_thread_limit.py` in `tests/cases/ledgers`,
`membership/saved_change_exits_as_refused.py` and `installation/own_failure_exits_as_an_answer.py`.
