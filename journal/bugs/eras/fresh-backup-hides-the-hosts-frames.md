# A fresh backup hid the hosts' last frames

Found by the tester of the core, a model. With a backup 80 s old, all wall clocks slow and a `refuse_ms` of 3, an unattended era began 11 s below earlier reads.

**Cause.** The hosts' files [counted](every-wall-clock-slow-after-a-restore.md) only if their frame was past the disks' saved horizon. But frames go on for up to 30 s after a file is written.

**Rule.** The files raise the bound if those 30 s reach past that horizon.

**A failed attempt.** Their frame was also held against the date. A missed era with longer holds then made right clocks seem slow, and `backup_misses_longer_takeover` got no time.

**Cost.** Up to 30 s more of waiting after a restore. The last disks run 45 s ahead of the frames, so a power cut pays that only if they had stalled.

**Test.** A row of the table of `decide`.
