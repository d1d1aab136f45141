# A word skipped the hosts' files

Known since [the files](every-wall-clock-slow-after-a-restore.md) were added. After a restore with wall clocks 20 s slow, an operator's word began an era 15.6 s below earlier reads.
While checking the fix, a model found two more forms. A host that read on for two minutes after the servers had gone gave 55 s, and a cluster with one host gave 94 s with no word at all.

**Cause.** A word was taken once the date had passed the stored frame, though frames go on for 30 s after it, and reads for 12 minutes more. And one host's file counted for nothing.

**Rule.** Agents renew the file while they coast, and tell the read in it. If any host's frame goes further than the disks allow, no word begins an era until the date has passed the latest stored read by 32.5 s.
One host's file holds an era back. It still takes two to date one. [The options](../../what-hosts-hold-back.md).

**Cost.** Up to 33 s after a restore; nothing on the last disks, unless they had stalled for 15 s. A coasting host writes twice a minute, as a synced one does. 48 bytes in the request of a host that lacks some scope's time.

**Tests.** `word-beside-a-clock-that-lost-under-a-minute`, `word-beside-a-host-that-read-on`, `one-hosts-file-holds-back-an-era`, and the table of `decide`.
`word-before-the-last-reader-returns` is what stays open.
