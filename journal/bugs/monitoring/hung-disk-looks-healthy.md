# A server with a hung disk looked healthy

A tester of the operator's tools, a model, found it. One follower's fsync never returned, and `status --check` passed. The next restart then stopped the frames.

**Cause.** Only a save that had failed was a reason to wait.

**Fix.** So is one that has been under way for 5 s. That fails `/readyz` and the check. It shows only from the server's next save on.

**Cost.** None in service, as a wait only reports.

**Tests.** `tests/cases/monitoring/hung_disk_looks_healthy.py`, and `HungDisk.IsAReasonToWait`.
