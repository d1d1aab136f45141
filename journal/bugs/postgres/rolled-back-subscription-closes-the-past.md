# A prepared subscription closed the past, though it was rolled back

Found by the tester of backup and replication, a model. Commits waited while it was prepared, and afterwards every time was refused.

**Cause.** The note is written in place, and nothing of ours runs at `ROLLBACK PREPARED`.

**Fix.** Such a transaction can't be prepared.

**Cost.** None known.

**Test.** The case `rolled_back_subscription_closes_the_past`.
