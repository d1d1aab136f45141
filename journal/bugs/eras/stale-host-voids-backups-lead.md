# A stale host made restored servers drop their lead

Found by a tester of this release's fixes, a model.

Stamps led the date by two skipped waits, and the backup knew it. It had missed one waited era, which one host remembered. The
next era began 15 s below earlier reads.

The time on the disks counted only if nobody knew of a later era. That suits `--trust-wall-clocks`, which starts at that time.
Elsewhere it is one of several lower bounds, so news of a later era removed a bound. It now always counts there.

Test: `stale_host_voids_backups_lead`.
