# A server whose reload hung ignored SIGTERM

Found by a tester of the history of reads, a model. With the key file on hung storage, SIGHUP and then SIGTERM left it
running.

**Cause.** It read the file on the thread that takes signals.

**Fix.** It reads on a thread that can be abandoned, as the agent does.

**Cost.** None.

**Tests.** The case `hung_reload`.
