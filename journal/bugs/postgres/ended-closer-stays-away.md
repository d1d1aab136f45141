# A closer that was ended stayed away

Found by a tester of ledgers, a model. After `pg_terminate_backend` on all other processes, an idle database's next gap began 16 s before the stop.

**Cause.** Only a use of the clock started the closer.

**Fix.** The postmaster starts it again after a second, unless it ended because no database was left. **Cost.** None seen.

**Test.** The case `ended_worker_stays_away`.
