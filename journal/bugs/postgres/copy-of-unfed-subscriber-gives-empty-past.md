# A copy of a subscriber that no stamp had reached gave an empty past

Found by a tester of clients and connectors, a model. A database with a disabled subscription to the stamps was used as a template. The copy gave [] for a time at which the publisher
showed [10]. No release had this.

**Cause.** [Since the copy no longer counts as a subscriber](copy-of-subscriber-never-reads.md), its gap rests on a note that only a stamp, or a later command on the subscription, wrote.

**Fix.** The transaction that subscribes writes the note too. It does so as it commits, because the note outlasts a rollback and would then close the past of a database that never subscribed.

**Tests.** The case `copy_of_unfed_subscriber_gives_empty_past`, and for the rollback `test_a_subscription_that_is_rolled_back_leaves_the_past_open` in `subscription_test.py`.
