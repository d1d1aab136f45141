# The exporter ended when its log was full

Found by the tester of the clients' fixes, a model, before any release. `metrics --serve` exited 2 at its banner.

**Cause.** [The fix for lost output](../ledgers/full-disk-exits-after.md) stopped every command that changes nothing.
The rule for empty values also refused `--host-field ''`, which names no field.

**Fix.** An exporter goes on, as a command with a change does. `--host-field` and `--id-field` may be empty again.

**Cost.** None.

**Test.** `tests/cases/monitoring/exporter_ends_when_its_log_is_full.py`.
