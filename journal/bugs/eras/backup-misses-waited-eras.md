# A restored backup sent stamps back

Found by a tester of operations, a model.

After a backup, two power cuts were waited out, and then the backup was restored. Stamps went back 66 s, with every written
assumption intact.

An era begins above the saved horizon, which may run 80 s ahead of the frames. To allow for one era that the disks might
have missed, every waited era began 80 s above the time on the disks. So each added 80 s to the lead over the date, and no
fixed allowance covered them all. The model had no saved horizon, and the swarm drew only one missed era.

**Rule: an era that is waited for adds nothing to the lead.** It begins at the lead that the disks know of, or at that of one
skipped wait if this is longer. Where the saved horizon lies above that, the servers wait it out too. The time on the disks is
an upper edge that has widened, so the start is put three refusal limits below it, and the wait is four longer.

Giving the model the saved horizon showed a second fault. An era begun by `--no-host-survived` leads the date by the wait
*and* 80 s, but a waited one led by the longer of the two. So on restored disks it began below a cut-off host of the missed era.

Dropping the 80 s without the longer wait is unsafe: with slow disks and one missed era, stamps went back 12 s.

Costs, at default settings: every wait is 1 s longer. If stamps already lead by more than 18 minutes, it is longer by the saved horizon too, which is
5 s, or up to 80 s after slow disks. A waited era leads the date by 18 minutes, where it led by 17.

No start can allow for any number of eras that `--no-host-survived` began. Each must begin a whole wait above the last,
and disks that missed n of them are the same for every n. That assumption stays. Nor can it allow for the leads that 0.3.0 added, so an upgrade calls for a new backup.

Tests: `backup_misses_waited_eras`, three of `Eras.*` in the simulator, and `spec/check eras`. The swarm draws up to three missed eras.
