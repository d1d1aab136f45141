# A standby's dump beside VACUUM FULL lacked a commit, and its gap

Found by a tester of clients and connectors, a model. While `pg_dump` ran on a standby, the primary committed and then ran `VACUUM FULL spanclock.commits`. The dump exited 0, and a
snapshot of [10, 20] came back as [10]. The dumps of 0.3.0 have no gap at all.

**Cause.** `pg_dump` locks an extension's tables only as it copies them. The rewrite froze the new stamp by the primary's snapshots alone, and raised no conflict. So the dump saw
that stamp but not its row, and found no commit that it lacked.

**Fix.** A dump whose snapshot is a standby's fails with 40001 if `spanclock.commits` or `spanclock.gaps` has another file than in that snapshot. It holds both from then on.
A primary's dump needs no such check, as the rewrite respects its snapshot.

**Cost.** Such a dump must be run again, even if it lacked nothing.

**Test.** The case `standby_dump_beside_vacuum_full`.
