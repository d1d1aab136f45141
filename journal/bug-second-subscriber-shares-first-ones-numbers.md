# Two subscribers get the same numbers

Found by a tester of the fixes to PostgreSQL and UTC, a model. In a chain of three databases, the last made stamped commits of its own and the middle one took over.
The last one's subscription then stopped on a duplicate key. 0.3.0 fails earlier.

**Cause.** `raise_txn_base` gives every subscriber the same lead over the first publisher, so their numbers meet if their transaction ids are near.

**Open; no fix has been tried.** A lead that depends on the server would part them.

**Test.** The case `second_subscriber_shares_first_ones_numbers`, which is expected to fail.
