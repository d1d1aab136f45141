# An upgrade silences every reference for a poll

Found by a tester of the fixes to UTC and monitoring, a model. A rolling upgrade from 0.3.0 refused UTC for 10 s, with a
poll of 32 s and `refuse_ms = 6`, while `status --check` passed.

**Cause.** A reference now gives nothing until it has watched a measurement, and 0.3.0's file holds none.

**Open.** No time. The upgrade steps say to wait for `good`.

**Test.** `tests/cases/connectors/upgrade_silences_every_reference.py`, which is expected to fail.
