# Two `init` at once mixed two clusters

Found by a tester of the operator's tools, a model. One exited 0, and the folder held keys of both.

**Cause.** The test for files and the writing were not one step.

**Fix.** The lock of [concurrent add splits keys](concurrent-add-splits-keys.md).

**Cost.** None.

**Tests.** The case `two_inits_split_the_keys`.
