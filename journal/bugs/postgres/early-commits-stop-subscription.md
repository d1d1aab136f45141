# Commits from before a subscription stop it

Left by [an earlier fix](subscribers-own-commit-stops-subscription.md), whose author was a model. A database made stamped commits, and then subscribed to `spanclock.commits`.
The subscription stopped on a duplicate key. In 0.3.0 it does too, unless `txn_numbers` was set beforehand.

**Cause.** Both databases number from their transaction ids until a stamp arrives. A number that is in use can't be changed.

**Open.** Only a random base in every database, from its creation, would part them. That was not done: all numbers would have 15 digits, which would break each program
that keeps `txn` in 32 bits, for the sake of the few databases that mix their own stamps with a publisher's.

**Test.** The case `early_commits_stop_subscription`, which is expected to fail.
