# A rotation of keys asked only a stray

Found by a tester of [the fix for strays](../strays/change-reaches-only-a-stray.md), a model. All three steps exited 0, though no member had the new keys. `hosts` and `key issue` went by the stray too.

**Cause.** Only changes and `status` heeded that a view was of strays.

**Fix.** Such a view is an error for every command but `status` and `recover`.

**Cost.** None.

**Test.** The case `rotation_asks_only_a_stray`.
