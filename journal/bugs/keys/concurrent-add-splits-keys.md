# Two `key rotate add` at once split the keys

Found by a tester of key files and packages, a model. The files held two secrets under one generation, and `use` then
cut servers off.

**Cause.** Nothing locked the folder, and the check compared only generations.

**Fix.** Each command that writes keys locks the folder. `use` also asks every server under the new key, which catches
a second copy of the folder.

**Cost.** One more look at the cluster for `use`. A host that has the other secret is not seen.

**Tests.** The case `concurrent_add_splits_keys`, and `KeyRotation.TakesNoStepInAFolderThatTheServersAreAheadOf`.
