# A takeover that was rolled back changed a snapshot

Found by the extension's fixer, a model, from a tester's lead. A subscriber to the stamps dropped its subscription, took a snapshot in that transaction, and rolled back. The time gave [],
and [10] once the worker had resumed.

**Cause.** `read_at` went by the catalogs as its own transaction saw them.

**Fix.** It fails with 25000 in a transaction that has dropped a subscription while the database may have subscribed to the stamps. Such a transaction must commit first, as after `use_scope`.

**Left.** Version 1 has no event trigger to notice the command. Other uses of the clock in that transaction still count as the takeover, which only leads to refusals.

**Test.** `test_no_snapshot_rests_on_a_drop_of_the_subscription_that_may_be_rolled_back` in `subscription_test.py`.
