# The update took a restore for a takeover

Found by the tester of the fixes to PostgreSQL and UTC, a model. Open.

**Cause.** A regression from 75a8298b. A small database that was restored under a higher `max_connections` keeps a base above its numbers, which can pass the test for a takeover.

**Considered, and not built.** The update could spare a database that was created at version 3, where the row of `spanclock.origin` has the `xmin` of the extension's first objects.
But [a former subscriber's dump](dump-of-former-subscriber-has-no-gap.md) that 0.5.0 restored leaves the same numbers, sequence and base, and may lack a commit. Those that the test now catches would answer wrongly again.
The refusal comes with a warning, and ends when a superuser deletes the gap.

**Test.** The open case `update_takes_a_restore_for_a_takeover`.
