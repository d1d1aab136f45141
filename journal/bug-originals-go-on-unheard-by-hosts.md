# Servers that were moved and moved back gave wrong spans

Found by [the audit](what-the-large-swarms-found.md), and kept as an assumption. Copies of all servers steered for 45 s. The originals
then started on their notes, and only a new host reached them. Its reads lay 4.95 ms below those of the old hosts.

**Cause.** After half a second with no word from a host, the originals took it that nobody had steered since their last frame, and narrowed
their spans by [the credit for a gap](credit-for-a-gap.md). Silence was taken for evidence.

**Fix.** A steerer that has had no frame since it started takes that credit only once some server has heard a host that kept the time. Otherwise
it goes on as after lost frames, by spans that hold whatever the copies did. After a stop of over 3 s it first waits for hosts, which may
have backed off.

**What failed.** Taking any host with a span for a witness. The restarted servers had just given the new host one. So a host counts only if it echoes a
reply from before the restart, or if no server has heard that host without a span. Swarm seed 216 then stalled for 3.5 s, as a rebooted steerer waited for
hosts beside servers that had never stopped. Such a server is now a witness too.

**Cost.** If all servers restart and no such host reaches them: no frame in their first 2 s, and spans that start as wide as the stop's
whole drift. [A long stop then ends the era](bug-long-stop-without-old-hosts-ends-era.md).

**What is left.** The first hosts to be heard may have been cut off from the copies all along. Then the servers hold and receive the same as after
a plain stop. Only always giving the credit up would cover that, and every restart of all servers would then pass 5 ms for minutes.

**Tests.** The case `originals_go_on_unheard_by_hosts`, and `Server.CountsAStopAsUnsteeredOnlyOnTheWordOfAHost`.
