# A packed log that cannot be opened is passed over

Found by a tester of the fixes to UTC and monitoring, a model. `utc report` exited 0 beside a `january.gz` that it had
no right to read.

**Cause.** A file that can't be opened gives no bytes, which pass for plain text. That was meant for a server's keys.

**Open.** No time. To try: pass over keys and `state` by name, and refuse the rest.

**Test.** `tests/cases/connectors/unreadable_packed_log_is_passed_over.py`, which is expected to fail.
