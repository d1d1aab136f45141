# A slow host kept restarted servers from making frames

Found by a tester of these fixes, a model. With a host of `poll_ms = 60000` on record, servers that had all restarted made no frame for two minutes, and named no wait. Swarm seed
91005492 stalled for 3 s in the same wait.

**Cause.** [The wait for a witness](bug-originals-go-on-unheard-by-hosts.md) lasted as long as the watch, which [another fix](bug-recover-overlooks-slow-host.md) had prolonged.

**Fix.** It only saves width, so it ends when the steerer's process is 2 s old.

**Cost.** Where all hosts poll more rarely than that, a restart of all servers may start wide.

**Tests.** The case `slow_host_holds_restarted_servers`, and `Server.CountsAStop*`.
