# The update took a restore for a takeover

Found by the tester of the fixes to PostgreSQL and UTC, a model. Open, with no fix tried.

**Cause.** A regression from 75a8298b. A small database that was restored under a higher `max_connections` keeps a base above its numbers, which can pass the test for a takeover.

**Test.** The open case `update_takes_a_restore_for_a_takeover`.
