# A stray with a member's name took the commands

Found by a tester of [the fix for strays](change-reaches-only-a-stray.md), a model. One `status` while the cluster was paused noted the old machine, and later changes exited 0 on it alone. No release had that guard.

**Cause.** The latest members were noted by name, and a replacement may keep its name.

**Fix.** They are noted by address. One that has only moved lacks no change, so it is still no stray.

**Cost.** Backups that lack a change, and come up at new addresses, count as strays until a `recover`, or until the note is deleted.

**Test.** The case `stray_with_reused_name_captures_commands`.
