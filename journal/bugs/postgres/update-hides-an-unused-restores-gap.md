# The update to version 5 hid the gap of a restore that was never used

A reviewer, a model, found it by reading, before version 5 was released. A dump from 0.4.0 was restored at version 4, and updated before its first use. After the update's two reopening calls it gave [10] for [10, 20].

**Cause.** Such a dump has no gap at its end, so the first use adds one, unless it finds an open gap. It took the update's open gap over the old past for the dump's own. `reopen_old_past` then deleted the only one.

**Fix.** The gap over an old past stands in for no other. **Cost.** None.

**Test.** The case `update_hides_an_unused_restores_gap`.
