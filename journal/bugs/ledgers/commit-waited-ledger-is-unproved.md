# The manual overstated what spans prove after a commit wait

Found by the tester of the manual and `order`, a model. With no fault, 51 to 84 of 1,499 claims of real order were
unproved, where the manual promised a proof.

**Cause.** The answer was right. The wait puts the id in the past, but the next host's `earliest` may still be below it.
Two events that really overlapped can leave the very same two records, so no checker can prove more from them.

**Fix.** The manual now says so, and which options to use for each order.

**Cost.** None. It is a correction of the manual, since no change to the code could make the sentence true.

**Test.** `tests/cases/ledgers/commit_waited_ledger_is_unproved.py`.
