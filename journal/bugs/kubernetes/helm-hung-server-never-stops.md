# A server whose disk hung never ended

Found by a tester of the packages and the chart, a model. Its pod could be neither deleted nor restarted for a week, and all other pods waited for it.

**Cause.** On SIGTERM the server joins its threads, of which one sat in `fsync`. The chart's grace of 30 s used to end that, until [pods began to wait for each other](helm-upgrade-takes-second-server.md).

**Fix.** A thread of its own hears the signal, and ends the process with exit code 1 if it still runs 10 s later. It starts before the data folder is read.

**Rejected.** A short grace for the liveness probe. It would also cut short a wait that keeps a second server from stopping.

**Cost.** One idle thread. A save that takes over 10 s is cut off as by a crash. A wait in the kernel that SIGKILL can't end is not ended by this either.

**Test.** The case `helm_hung_server_never_stops`.
