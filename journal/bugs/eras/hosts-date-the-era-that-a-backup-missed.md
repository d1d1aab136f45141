# A backup missed an era that led the date

The model that listed 0.5.0's known bugs found it in the guarantees and the journal (K24 and K8). An era went by one fast wall clock, or was begun by 0.4.0. Disks from before it were restored, and stamps went back by its lead: 1,795 s in the case.

No server can tell. But agents now [keep a file](../windows/lost-list-hides-a-jump.md), so there is evidence in reach.

**Rule.** That file has the era and its lead over the host's wall clock. Where at least two hosts had an era that the servers lack, the date is at least what most of those make of it.
Whatever the hosts' clocks are ahead of the servers' comes off, and is waited for instead. An ordinary power cut misses no era, so nothing changes there.

**Cost.** The file is synced once a minute. If most of those hosts had slow clocks that the reboot has mended, the era leads by as much, [up to an hour](mended-hosts-put-the-era-ahead.md).

**Left.** Hosts without the file: those of earlier releases, as in `backup_misses_eras_of_0_4_0`.

**Tests.** The case of this name; `OtherClocks.TwoHostsDateAnEraThatTheServersMissed`.
