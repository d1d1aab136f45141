# A dump hid a gap that a writer had deleted

Found by the tester of the fixes to PostgreSQL and UTC, a model. Open, with no fix tried.

**Cause.** `may_have_lost_gaps` guards `read_at` and the update, but not `dump_is_whole_to`.

**Test.** The open case `dump_hides_a_writers_deleted_gap`.
