# A subscriber's own commit stopped its subscription

Found by a tester of PostgreSQL, a model. After a few stamped commits on a subscriber to the stamps, replication stopped with a duplicate key.
In 0.3.0 an operator could prevent that by setting a sequence.

**Cause.** [The subscriber numbered on from its publisher's last number](subscriber-reuses-publishers-numbers.md), which the publisher soon reached.

**Fix.** It numbers from 2^44 above that.

**Left.** Numbers that it gave out before any stamp had arrived [can still meet its publisher's](early-commits-stop-subscription.md).

**Test.** The case `subscribers_own_commit_stops_subscription`.
