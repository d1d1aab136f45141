# A dismissed reference voted for itself

A tester of the connectors, a model, found it. A reference that was dismissed while down came back, logged its own UTC and gave it to hosts, 50 ms wrong.

**Cause.** It counted votes by the roster on its disk.

**Fix.** A server counts votes only while frames arrive, as only then is its list the cluster's. The first idea, to wait until it has
heard a steerer, left out [a server that is cut off](dismissed-while-cut-off.md).

**Cost.** While no frames are made, nothing is logged, and UTC widens by 0.25 ms a second.

**It came back once,** on a very busy machine. "A frame has arrived" was read from a count of the time without frames, which is also 0 at the start.
So a heartbeat that was already waiting in the socket passed for a frame, though its entry needed a roster that the server lacked. A test of the quorum shows that, and
the payload must now have changed too. The real case is too rare to prove that this was its cause.

**Tests.** `tests/cases/utc/dismissed_reference_returns.py`, and `Stall.OutlastsAHeartbeatAtTheStartWhoseEntryCannotBeTaken`.
