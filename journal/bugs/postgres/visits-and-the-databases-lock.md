# A locked database stopped the closer, and a visit failed an owner's forced drop

Found by two testers, both models. While one database was being renamed, no other had its time recorded, and a gap began 12.5 s early. And `DROP DATABASE ... WITH (FORCE)` failed for want of rights in 15 of 15 tries that met a visit.

**Cause.** Both come from the lock on the database. The visitor waited for it without a limit as it connected, and then gave it up while it was still a session.

**Fix.** The visitor takes that lock before it connects, gives up if it can't have it at once, and keeps it until it has left the list of sessions. Its `lock_timeout` now covers the connection too.

**Rejected.** The closer could hold the lock for it. But the visitor would then queue behind a `DROP` that waits for the closer, and no detector sees that cycle.

**Cost.** A drop, rename or copy waits for a visit that is under way. A visit that fails with an error releases the lock a moment before it ends.

**Tests.** The cases `locked_database_stops_the_closer` and `visitor_fails_an_owners_forced_drop`.
