# Logs that could not be read were skipped

A tester of the connectors, a model, found it. `utc report` and `utc convert` exited 0 beside an encrypted log that contradicted the others. `convert` ignored damage, and `report`
took a changed digit in a block's last line for a crash.

**Cause.** They knew a list of packed formats, and skipped everything else.

**Fix.** The list is turned round: only plain text, a server's state, and a log's signature are skipped. A damaged line that kept
its line break was not torn. `convert` fails on such damage too.

**Cost.** Any other binary file in the archive's folder is an error until it is moved away.

**Tests.** `tests/cases/utc/log_is_passed_over.py`, and `tests/utc/log_test.cc`.
