# A dismissed reference voted for itself

A tester of the connectors, a model, found it. A reference that was dismissed while down came back, logged its own UTC and gave it to hosts, 50 ms wrong.

**Cause.** It counted votes by the roster on its disk.

**Fix.** A server counts votes only while frames arrive, as only then is its list the cluster's. The first idea, to wait until it has
heard a steerer, left out [a server that is cut off](dismissed-while-cut-off.md).

**Cost.** While no frames are made, nothing is logged, and UTC widens by 0.25 ms a second.

**Tests.** `tests/cases/utc/dismissed_reference_returns.py`.
