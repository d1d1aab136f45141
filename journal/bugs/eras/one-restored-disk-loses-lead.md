# One restored disk lost the lead

Found by a tester of this release's fixes, a model.

Stamps led the date by two skipped waits. One server got its backup, and two started empty. The next era began 11 s below earlier
reads. The time on the disks counted only if a majority held a span, which those that had caught up did not.

Where no majority holds one, the highest now counts. A broken wall clock on that server can then put the date ahead, which costs no order.
`--trust-wall-clocks` still needs a majority.

Test: `one_restored_disk_loses_lead`.
