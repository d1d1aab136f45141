# A subscriber that followed a scope stamped backwards

Found by the tester of backup and replication, a model. The second of two commits was 59 to 168 ms lower.

**Cause.** The worker replaced the scope with none of `use_scope`'s care.

**Fix.** It takes the same lock, and closes the time up to the highest stamp. The commits then wait, since the worker's host may not have the new
scope yet.

**Cost.** The worker reads all stamps, and waits for transactions that have used the clock.

**Test.** The case `followed_scope_stamps_backwards`.
