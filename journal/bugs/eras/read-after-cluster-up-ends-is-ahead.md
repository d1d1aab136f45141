# A read after `cluster up` had ended was ahead of the next era

Left by [an earlier fix](cluster-up-vouches-for-a-slow-wall-clock.md). A reviewer, a model, [refuted](../../refuting-the-arguments.md) the argument for leaving it. Stamps went back by 16 s.

**Cause.** Pages could be read for 12 minutes after the stop. After a reboot, `cluster up` vouched for any wall clock that was past the last frame on disk.

**Rule.** At a stop it empties every page, reads a copy of one, and syncs a note of a time above all reads. The next start marks that note as spent before any node runs, puts the copies back, and starts no host until the time is past the note's.
With no fresh note, or if servers have saved a frame since, the era begins above all that the disks allow (`Word::hosts_gone_undated`). No note is written while a node that was started by hand still runs.

**An option that was weighed.** To begin above the disks' bound always is simpler. But every quick reboot would then put stamps 18 minutes ahead, against `Recover.LeavesALocalClusterAtTheDateAfterAReboot`.

**Its tester,** a model, found that the first version deleted the note, so a start that was cut short in its wait let the next give reads 2 s too low. The note's time now stays.
A closed terminal and a failed start also left no note, and the copies of pages took the umask. Those are mended too.

**Cost.** Programs stop reading when `cluster up` ends. After a kill, or a stop at which no host could read, an era that begins within 18 minutes leads the date by the rest of those. Such leads add up. A stop by 0.5.0 counts as a kill.
Release 0.5.0 doesn't know the new word, so it can't open a folder whose start was cut short between that word and the first frame.

**Tests.** The case of this name, `read_after_cluster_up_is_killed_is_ahead`, `ClusterUp.ReadsEndWithIt*`, `ClusterUp.AfterAKill*`, `ClusterUp.AHangup*`, `ClusterUp.AStartThatIsCutShort*`, and two rows of the table of `decide`.
