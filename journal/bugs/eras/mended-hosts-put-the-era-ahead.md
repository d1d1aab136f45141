# Two mended hosts put an era a day ahead of the date

Found by the tester of the core, a model. A regression from [dating a missed era by the hosts](hosts-date-the-era-that-a-backup-missed.md).

**Cause.** A host stored its era's lead over a wall clock that was a day slow. After a restore, the servers added that lead to the mended clock.

**Rule.** A lead of over an hour is ignored, as a server's clock would be, unless the hosts have had [a frame](every-wall-clock-slow-after-a-restore.md) beyond the date.

**A failed attempt.** Smaller leads were waited for, and all were capped by what could be read after that frame. Its tester, a model, saw that hosts which went off early then let stamps go back.

**Cost.** A true lead of over an hour is lost, and stamps go back, if [every host that had it](one-host-bears-out-a-long-missed-lead.md) has been off for longer than that lead.

**Since.** Hosts that were slow by under an hour still put an era ahead by as much. Their lead is [now an objection](../../objections-to-an-era.md) (`slow-hosts-put-the-era-ahead-after-a-restore`).

**Tests.** The case of this name, and four rows of the table of `decide`.
