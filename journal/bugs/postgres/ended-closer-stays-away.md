# A closer that was ended stayed away

Found by a tester of ledgers, a model. After `pg_terminate_backend` on all other processes, an idle database's next gap began 16 s before the stop.

**Cause.** Only a use of the clock started the closer.

**Fix.** A closer that is told to end registers a successor first. A server that is stopping starts none.

**Failed attempt.** A restart time of 1 s passed 19 runs of 20. PostgreSQL 15's postmaster can handle a worker's end just before it sleeps, and then sleeps for the time that it had planned, up to a minute.

**Cost.** `pg_terminate_backend` can no longer stop it.

**Test.** The case `ended_worker_stays_away`.
