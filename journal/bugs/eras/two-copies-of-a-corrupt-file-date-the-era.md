# Two copies of a corrupt file dated an era

[Known](one-corrupt-file-stops-every-era.md), and reproduced by a tester, a model. Two hosts had one damaged file, as from a cloned image. An era began unattended ten years ahead of all nine wall clocks, and a true `--not-before` was refused.

**Cause.** Two files counted as a committed frame, so the clocks passed for dead ones.

**Rule: files prove a time only up to an hour past some other evidence:** a wall clock, the disks' frames, or the time that the operator names. Beyond that they hold the era back, `status` names a host, and `--not-before` overrules them.

The file also has a checksum now, so a damaged one is ignored and the era begins unattended. Ignoring all wild files would do that too, but they may be the only sign that every clock is slow.

**Cost.** After a restore, an operator must name a time if all clocks are over an hour behind the files. That includes a backup which missed an era that led the date by so much, and a named time that is over an hour too early is then taken. An agent that is rolled back to 0.7.0 ignores the new file, with a warning.

**Tests.** The case of this name, `two_copies_of_an_old_corrupt_file_date_the_era`, and `Decide.FollowsTheTable`. Two rows of that table had files 22 hours ahead date an era, and now have them within the hour.
