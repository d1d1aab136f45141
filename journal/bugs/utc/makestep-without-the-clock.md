# A `makestep` that failed unnoticed

A tester of the connectors, a model, found it. With `-x` and `makestep 1 3`, on machines that were 2 s off, reads missed UTC by 2 s for 17 s.

**Cause.** The step fails, and chronyd reports no offset for three updates. The wall clock never moved, so the reference saw nothing.

**Fix.** [The reference now compares chronyd with its measurements](leap-taken-by-the-node.md). **Cost.** Reads are refused through those updates: 21 s at a poll of 8 s.
The case gave up after 20 s without an answer, and now waits for 60.

**Tests.** `tests/cases/utc/makestep_without_the_clock.py`, and `Measurements.SoIsAnErrorFromBeforeTheServerStarted`.
