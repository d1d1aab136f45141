# Starting the servers before the agents left all hosts wide

Found by a tester of this release's fixes, a model. After a stop of five minutes the agents came 6 s later, and were 106 ms wide.

**Cause.** [An attempt](originals-go-on-unheard-by-hosts.md) to have restarted servers ask for a witness before they narrow.

**Fix.** It was undone, and no release had it. So the bug that it was for is open again.

**Test.** The case `servers_before_agents_stay_wide`.
