# A repeated `found` handed the commands to a stray

Found by a tester of [the fix for strays](change-reaches-only-a-stray.md), a model. It had nothing to do, but later changes exited 0 on the stray alone.

**Cause.** Any `found` or `recover` that succeeded on strays cleared the note of the cluster.

**Fix.** Only a `recover` does, of servers that had no steerer or no time to give.

**Cost.** None.

**Test.** The case `repeated_found_hands_commands_to_stray`.
