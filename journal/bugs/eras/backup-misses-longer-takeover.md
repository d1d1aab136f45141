# A backup that missed a longer takeover sent stamps back

Found by a tester of this release's fixes, a model.

`takeover_ms` was raised after a backup, and `--no-host-survived` then began an era. That skipped a longer wait than the restored
disks allowed for, and reads went back 6.5 s.

The allowance now has the longest hold that any settings give. Every era that leads the date does so by 10 s more.

Test: `backup_misses_longer_takeover`.
