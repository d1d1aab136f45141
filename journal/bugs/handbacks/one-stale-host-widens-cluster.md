# One wide host of three widens the cluster

Found by a tester of the fixes to the time core, a model. After all servers rebooted beside hosts at 0.2, 0.2 and 16 ms,
the narrow hosts were at 7.4 ms 20 s later. Release 0.3.0 had 0.15.

**Cause.** [Each edge now needs three hosts](two-near-hosts-outvote-eight.md), so of three the outer edges count.

**Open: no safe cure exists.** Take a second run in which the two narrow hosts were frozen for 8 ms during the outage, which lasted that much
longer. The wide host's span contains both times, and the servers have no clock that ran through it but their wall clocks, which prove nothing. So
the servers see the same in both runs, and the narrow time is wrong in the second. Later votes add nothing, since all hosts then have their time
from the servers. The case was at first added to exception 2 of the rule on
width, and then taken out again: a weaker promise is no fix.

**Test.** `tests/cases/handbacks/one_stale_host_widens_cluster.py`, which is expected to fail.
