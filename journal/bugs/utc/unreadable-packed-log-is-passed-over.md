# A packed log that could not be opened was passed over

Found by a tester of the fixes to UTC and monitoring, a model. `utc report` exited 0 beside a `january.gz` that it had
no right to read.

**Cause.** A file that can't be opened gave no bytes, which pass for plain text. That was meant for a server's keys.

**Fix.** Such a file is an error, unless it is empty, its name dates it outside the period, or it has the name of a node's own files.

**Cost.** Other closed files must be moved out of an archive.

**Test.** The case `unreadable_packed_log_is_passed_over`.
