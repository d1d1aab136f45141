# `steer transfer` needed the steerer in reach, if a majority was

Found by a tester of the operator's tools, a model. With two followers of three servers in reach it exited 3, and so did `found`. With one follower both worked.

**Cause.** [The earlier fix](transfer-needs-majority-in-reach.md) took the followers' word only if under a majority answered.

**Fix.** Their word also counts if the steerer that they name is silent.

**Cost.** None.

**Test.** The case `transfer_needs_steerer_in_reach`.
