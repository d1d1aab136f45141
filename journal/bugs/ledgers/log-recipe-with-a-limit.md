# The manual's own log was refused, or misjudged

Found by the tester of the manual and `order`, a model. With a limit on the handle, `read_all` leaves out a cluster
scope that is too wide. The recipe's right log was then refused. The same log from C holds zeros, which related two
sites, so that a disorder of 0.5 s passed `--allow-unproved`.

**Cause.** Only the narrower scopes knew that zeros mean no span.

**Fix.** `has_span` is the one rule for all three. A record needs a span in some scope, and one that has only the
timescale of a failed read is refused.

**Cost.** None.

**Test.** `tests/cases/ledgers/log_recipe_with_a_limit.py`, and `Misreading.ASiteSpanNeedsNoSpanInTheCluster`.
