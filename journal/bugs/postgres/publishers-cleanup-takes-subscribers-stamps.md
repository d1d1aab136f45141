# A publisher deleted stamps that its subscriber needed

Found by the tester of backup and replication, a model. A row of the subscriber's archive lost its stamp, with no error.

**Cause.** The guard was a trigger on statements, which a worker doesn't fire.

**Fix.** A worker skips deletes and updates of stamps, and all changes to the marks. Checking each delete would read every ledger for each row, and an
error at the commit would stop the subscription.

**Cost.** A subscriber's superuser must delete its unused stamps.

**Test.** The case `publishers_cleanup_takes_subscribers_stamps`.
