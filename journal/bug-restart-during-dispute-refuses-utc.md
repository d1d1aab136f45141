# A restart during a dispute refuses UTC

Found by a tester of the fixes to UTC and monitoring, a model. While two references disagreed, restarting another server
made reads of UTC fail. In 0.3.0 they went on.

**Cause.** Only the process knows that its list has agreed before, so the new one keeps the outer edges, and those
spread.

**Open.** No time.

**Test.** `tests/cases/connectors/restart_during_dispute_refuses_utc.py`, which is expected to fail.
