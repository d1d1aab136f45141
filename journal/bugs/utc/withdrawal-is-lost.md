# A withdrawal that no server sent

A tester of the connectors, a model, found it. After the servers were restarted and the list was emptied, a host went on giving the dismissed reference's UTC, 47 ms wrong.

**Cause.** Only a server that held an offset published a withdrawal.

**Fix.** Each publishes one, as soon as it has a time to date it by. It costs nothing.

**Tests.** `tests/cases/utc/withdrawal_is_lost.py`, and `Keeping.AServerThatHoldsNoOffsetWithdrawsItToo`.
