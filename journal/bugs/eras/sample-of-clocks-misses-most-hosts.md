# The sample of clocks missed what most hosts show

Found by a tester, a model. After a restore, 24 hosts of 40 had right wall clocks, and stamps still went back by an hour.

**Cause.** Servers [share a sample](../../the-floor-of-an-era.md#one-sample-of-other-clocks) of 31 hosts' clocks, and the 16 slow ones were all in it.

**What has changed since.** The tester's script now passes, since [the hosts' files](every-wall-clock-slow-after-a-restore.md) bound the era. So the case also deletes those.

**A failed attempt.** The sample kept the 31 furthest clocks. Their median is never below that of all hosts, and the case passed. But then 16 fast clocks hold back an era in a cluster of any size.
With 16 of 200 simulated hosts nine hours fast, no host had read again when the run ended after 117 s. Without the change all were narrow after 65 s.

**Why no sample will do.** One of any fixed size either misses some half of the hosts, or lets a fixed number speak for all. Counts from each server can't be added, since a host asks several.

**Rule.** A fixed number may hold an era back, but not date it. Beside the sample, servers keep the 16 furthest clocks, and the two newest stored frames, which the sample could miss too.
[The options](../../what-hosts-hold-back.md).

**Cost.** That of the failed attempt, but only for clocks that have jumped ahead since their hosts last had the time, or whose hosts have no file. The servers' message in an outage grows from 1.7 to 2.6 KB.

**Tests.** The case `sample_of_clocks_misses_most_hosts`, and `OtherClocks.HalfOfAnyFleetShowThatTheServersAreSlow` with the three after it.
