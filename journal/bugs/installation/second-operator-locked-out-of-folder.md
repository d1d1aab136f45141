# One operator's `.lock` kept the next out of a shared folder

Found by a tester of the operator's tools, a model. In a folder from 0.3.0's `init`, the second user's `key issue` and `member add` exited 2.

**Cause.** The lock that [keeps keys whole](../keys/concurrent-add-splits-keys.md) was made with mode 0600.

**Fix.** If the group may read `cluster.keys`, it gets the new lock too.

**Cost.** None.

**Test.** The case `second_operator_locked_out_of_folder`.
