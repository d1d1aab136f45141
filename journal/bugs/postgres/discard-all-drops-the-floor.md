# DISCARD ALL let a snapshot pass a proposal

Found by the tester of ledgers, a model. 37 to 54 of 200 snapshots gained a row afterwards.

**Cause.** The floor was a lock of the users' method, and `DISCARD ALL` releases all of those.

**Fix.** All of the extension's locks use PostgreSQL's own method, which no statement releases. A check at the commit would have covered only the
floor.

**Cost.** An older library still finds the floors. Its locks on types and schemas don't conflict with the new ones, so sessions should reconnect
before DDL.

**Test.** The case `discard_all_drops_the_floor`.
