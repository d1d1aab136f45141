# An acknowledged change lost to older disks

Found by the tester of the servers' core, a model. The power failed 1 s after `settings set` exited 0. The servers started on older copies,
and then got their last disks one at a time. The change was gone from all three, with no alarm.

**Cause.** Histories are compared by the changes that they know to be saved. That knowledge came in the next entry, which reached the disks up to 10 s later.

**Rule.** A change is acknowledged only once a majority's disks say that it is saved.

We also weighed letting any history prevail over one that is its prefix. But then a dead server's disk, with a change that nobody ever
acknowledged, would make a sound cluster give up its seats and its time.

**Cost.** A change of settings, and a `recover`, wait for one more fsync. The first trial made changes of members wait too, and two tests that count saves failed.
Those need none: their second step already says that the first is saved, and any steerer finishes it from there.

**Tests.** `last_change_loses_to_older_disks`; `LastChange` in tests/quorum/identity_test.cc.
