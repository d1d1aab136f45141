# A backup missed what the oscillators gained in a long stop

Found by the tester of suspected bugs in the core, a model. After three days' stop at 90 ppm and a true `--down-for`, time resumed 23 s ahead of the date. An older backup then sent stamps back 19 s.

**Cause.** The first frame after a gap goes by the spans' centers. So a lead can arise with no new era and no wrong clock, which the argument had overlooked.

**Rule.** A new era waits for what oscillators can have gained since the disks' last frame.

The tester proposed to aim that frame at the date. By our arithmetic, a word that covers three quarters of the stop leaves room for only 25 of the 90 ppm, so we didn't build it.

**Cost.** 8.6 s for each day of the disks' age at the defaults, and 12 minutes at most. `cluster up` doesn't wait, since its word rules backups out.

**Tests.** `time_resumes_ahead_of_the_date`; the table in tests/recovery/decision_test.cc.
