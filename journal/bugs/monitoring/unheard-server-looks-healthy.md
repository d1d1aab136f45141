# A server that nobody heard looked healthy

A tester of the packaging, a model, found it. What one follower sent was dropped. It passed `/readyz` and raised no alert, so a rolling restart went on into an outage.

**Cause.** A follower asked only whether it hears a steerer.

**Fix.** Each heartbeat marks the seats that have not answered for 2 s. A follower that finds itself there waits, and reports `catching_up`, so the
alerts don't count it.

**Cost.** A heartbeat is 2 bytes longer, and up to 34 while servers are down. Under a steerer of 0.3.0 nothing shows.

**Tests.** `tests/cases/monitoring/unheard_server_looks_healthy.py`, and `OneWayCut.AFollowerThatNobodyHearsSaysSo`.
