# Stopping the example's merger dropped acknowledged events

Found by the tester of the library and its packages, a model. The README's commands, followed by SIGTERM, lost 1,000 of
2,000 events.

**Cause.** It had no way to stop but to be killed.

**Fix.** On SIGTERM, SIGINT or SIGHUP it stops hearing writers, waits up to 1 s for its last event to be past, and
prints all that it holds.

**Cost.** None.

**Test.** `tests/cases/library/stopped_merger_drops_acknowledged_events.py`.
