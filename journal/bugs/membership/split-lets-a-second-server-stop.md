# In a split a second server was let go, and no alert fired

A tester, a model, noted the lead. One of five servers was cut off and recovered alone. `member wait-to-stop` then let another stop.

**Cause.** The recovered server steers and gives time, so it seemed a ready member. No rule counted steerers.

**Fix.** No server is let go while the command sees a split. `SpanclockClusterSplit` fires after two servers have steered for 2 minutes, unless one of them waits, as a former steerer that is cut off does.

**Cost.** The pods of the half that is given up must be stopped by ending their waits.

**Tests.** The case `split_lets_a_second_server_stop`, `Stopping.NoServerCanBeSpared*`, and the rules' own tests.
