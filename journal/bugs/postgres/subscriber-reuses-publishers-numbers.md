# A former subscriber gave out its publisher's numbers

**Found by** a tester of these fixes, a model. A database chose its scope, subscribed to `spanclock.commits`, and later
took writes. Its commits failed with a duplicate key. No release had this: there, setting the sequence helped.

**Cause.** A number is a base plus the transaction's id. The base was set once, at the first use, and the subscription
went on adding numbers above it.

**Fix.** Each stamp that a logical worker adds raises the base to its number. That takes a trigger on rows, since the
worker that applies changes fires no other.

**Cost.** Each commit calls that trigger, which returns at once. A subscriber writes one more small WAL record for a
stamp, and a restore copies the stamps row by row. None of this was measured.

**Tests.** The case `subscriber_reuses_publishers_numbers`.
