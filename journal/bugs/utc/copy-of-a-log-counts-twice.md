# A copy of a log counted as a second server

A tester, a model, saw this by reading (K18). A site's stamps need the logs of two servers, since one may lie. A copy named `2027-01-06.s1-copy.utc` was enough.

**Cause.** Only the file's name said whose log it was.

**Rule: logs that share an entry of a site or region are of one server.** Such an entry comes from that server's own readings, to the nanosecond. This also covers a copy that was taken earlier in the day. We found no cost.

**Test.** `UtcLog.ACopyOfALogIsNoSecondServer`, which runs the command.
