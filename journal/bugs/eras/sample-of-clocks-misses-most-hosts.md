# The sample of clocks can miss what most hosts show

Open. Found by a tester, a model. After a restore, 24 hosts of 40 had right wall clocks, and stamps still went back by an hour.

**Cause.** Servers [share a sample](../../the-floor-of-an-era.md#one-sample-of-other-clocks) of 31 hosts' clocks, and the 16 slow ones were all in it.

**What has changed since.** The tester's script now passes, since [the hosts' files](every-wall-clock-slow-after-a-restore.md) bound the era. So the case also deletes those.

**A failed attempt.** The sample kept the 31 furthest clocks. Their median is never below that of all hosts, and the case passed. But then 16 fast clocks hold back an era in a cluster of any size.
With 16 of 200 simulated hosts nine hours fast, no host had read again when the run ended after 117 s. Without the change all were narrow after 65 s.

**Why no sample will do.** One of any fixed size either misses some half of the hosts, or lets a fixed number speak for all. Counts from each server can't be added, since a host asks several.
An exact answer needs every host's reading at the steerer, which was not tried.

**Test.** The case `sample_of_clocks_misses_most_hosts` is expected to fail.
