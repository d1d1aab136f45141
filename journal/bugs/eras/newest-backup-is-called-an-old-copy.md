# `recover` called the newest backup an old copy

Found by the tester of the operator's tools, a model. Old backups started first, and then the last `state`. `--trust-wall-clocks` was refused.

**Cause.** The offer to recover named the era of the register's frame, and not that of its floor. It now names the later one.

**Cost.** None known. Not measured.

**Test.** `newest_backup_is_called_an_old_copy`.
