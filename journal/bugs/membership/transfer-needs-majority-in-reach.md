# `steer transfer` needed a majority in reach of the command

Found by a tester of the quorum, a model. With only the steerer in reach it exited 3, and so did `found`, though
changes worked.

**Cause.** Both waited until a majority had named the steerer to the command itself.

**Fix.** If too few answer to tell, they go by the steerer that the freshest of those names.

**Cost.** None.

**Tests.** The case `transfer_needs_majority_in_reach`, and `OperationTest.ATransferNeedsOnlyOneServerInReach`.
