# Hosts that couldn't read asked every site through the wait for an era

Caused by [an earlier fix](../handbacks/hosts-with-own-servers-never-hand-back.md), and found by its tester, a model. With four sites, each host sent about 90 requests a second instead of 20.

**Cause.** Hosts offered their time to every site that knew of no host with it. One that can't read has no vote, so the servers went on saying that, for the whole wait.

**Fix.** Only a host that can read does so. The case then shows 19 or 20.

**Left.** While one or two hosts can read, all others still ask every site, as before that fix.

**Test.** The case `hosts_flood_servers_that_wait_for_an_era`.
