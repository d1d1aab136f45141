# Stepping the only server ends the era

Found by a tester of the fixes to the time core, a model. The manual's new steps ended the era of one unmasked server
with two hosts.

**Cause.** Its step [cannot be told from a freeze](makestep-one-machine-at-a-time.md), and two hosts are too few to
give it the time.

**Open.** The manual no longer offers those steps for such a cluster. The outage remains. Take a second run in which the server and both hosts were frozen for the length of the step, the hosts' wall
clocks have yet to be set, and a third host is cut off. The server sees the same, and the two hosts' time is wrong. An operator who knows better says
so with `recover --trust-hosts`.

**Test.** `tests/cases/steps/safe_stepping_ends_era_of_one_server.py`, which is expected to fail.
