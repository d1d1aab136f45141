# Two subscribers get the same numbers

Found by a tester of the fixes to PostgreSQL and UTC, a model. In a chain of three databases, the last made stamped commits of its own and the middle one took over.
The last one's subscription then stopped on a duplicate key. 0.3.0 fails earlier.

**Cause.** `raise_txn_base` gives every subscriber the same lead over the first publisher, so their numbers meet if their transaction ids are near.

**Fix.** The lead is 2^44 plus a random number below 2^50. Two subscribers with a billion transactions each then meet about twice in a million.

**Rejected.** The server's system id is the same in two databases of one server, and in a copy of the files.

**Cost.** After eight or more moves by subscription, numbers may pass 2^53.

**Test.** The case `second_subscriber_shares_first_ones_numbers`.
