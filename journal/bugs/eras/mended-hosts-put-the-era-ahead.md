# Two mended hosts put an era a day ahead of the date

Found by the tester of the core, a model. A regression from [dating a missed era by the hosts](hosts-date-the-era-that-a-backup-missed.md).

**Cause.** A host stored its era's lead over a wall clock that was a day slow. After a restore, the servers added that lead to the mended clock.

**Rule.** The lead is taken over only if the hosts have had [a frame](every-wall-clock-slow-after-a-restore.md) beyond the date, and no further than reads can have gone after it. Otherwise it is waited for, within the same bound.
A lead of over an hour that no frame bears out is ignored, as a server's clock would be.

**Cost.** Hosts that were slow by under an hour delay an era by as much, but not beyond 18 minutes after their last frame.

**Tests.** The case of this name, and four rows of the table of `decide`.
