# Commits from before a subscription stop it

Left by [an earlier fix](subscribers-own-commit-stops-subscription.md), whose author was a model. A database made stamped commits, and then subscribed to `spanclock.commits`.
The subscription stopped on a duplicate key. In 0.3.0 it does too, unless `txn_numbers` was set beforehand.

**Cause.** Both databases number from their transaction ids until a stamp arrives. A number that is in use can't be changed.

**Left open in 0.5.0.** Only a random base in every database would part them, and that breaks each program that keeps `txn` in 32 bits.

**Fix.** The first use of a new or restored database moves its numbers ahead by 2^40, and a random part of 2^44. The column has always been a `bigint`, and a busy server's numbers passed 32 bits before.
The lead is small enough that 480 restores in a row stay below 2^53. A database that is in use keeps its numbers, and so does a restore whose numbers fit in 32 bits, so nothing breaks at an update or in a recovery.

**Cost.** A new database's numbers have 13 or 14 digits. Two databases that have each used a billion ids overlap with a chance of about 1 in 9,000.

**Left.** Numbers that earlier releases gave out can't be changed, since tables that the extension doesn't know may hold them. A promoted standby also goes on from its primary's base.

**Tests.** The case `early_commits_stop_subscription`, and `test_a_seeded_subscriber_may_commit_before_it_subscribes`. `earlier_releases_numbers_stop_subscription` is expected to fail.
