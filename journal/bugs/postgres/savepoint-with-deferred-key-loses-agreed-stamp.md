# ROLLBACK TO lost an agreed stamp beside a deferred key

Found by the tester of backup and replication, a model. `PREPARE` failed with 25000.

**Cause.** The rollback undid the checks that `propose` had run. They ran again, and counted as row locks after the proposal.

**Fix.** A foreign key's check that follows no write is not counted.

**Cost.** None known.

**Test.** The case `savepoint_with_deferred_key_loses_agreed_stamp`.
