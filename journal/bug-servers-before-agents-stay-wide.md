# Starting the servers before the agents left all hosts wide

Found by a tester of these fixes, a model. After a stop of five minutes the agents came 6 s later, and were 106 ms wide.

**Cause.** [The wait for a witness](bug-originals-go-on-unheard-by-hosts.md) ended though no host had asked, and the first frame gave the credit up for good.

**Fix.** Until some host asks, nobody has any use for frames. So after a stop of over 15 s the steerer waits for the first, for up to as long as the stop, and then 2 s for the others. `status` says so.

**Cost.** Servers with no hosts take that much longer to narrow.

**Tests.** The case `servers_before_agents_stay_wide`, and `Server.CountsAStop*`.
