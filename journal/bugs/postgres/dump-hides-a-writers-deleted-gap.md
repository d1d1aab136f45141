# A dump hid a gap that a writer had deleted

Found by the tester of the fixes to PostgreSQL and UTC, a model. A discarded snapshot of [10] gave [] in the restored dump.

**Cause.** `may_have_lost_gaps` guarded `read_at` and the update, but not `dump_is_whole_to`.

**Fix.** A dump of version 3 makes the same test. If that holds, it warns, and brings a gap for the whole past.

**Cost.** Such a database's dumps hold no past time until a superuser deletes that gap, even if the role deleted nothing.

**Left.** A dump of version 2 doesn't call the library, and one that an earlier release made has no such test. Either is the same as that of a database which never had the gap: `dump_of_version_two_hides_a_deleted_gap`.

**Test.** The case `dump_hides_a_writers_deleted_gap`.
