# A restore that no host could expose gave wrong spans

Found by a tester of the time core, a model. Three hosts were cut off, a backup was taken, and the cluster steered on for 35 s. All servers were restored, and heard only those three.
They narrowed at once, 4 ms out of order with a fourth host.

**Cause.** Only a host with a later frame showed a restore. Without one, the backup's saved horizon earned [the credit for a gap](../../credit-for-a-gap.md).

**Fix.** A `state` file that is a copy counts as an empty disk when the election judges what may be lost. Each save sets the file's time of modification to one second before its birth. Any write moves the one,
and any new file has another birth, so neither `cp` nor `cp -p` keeps that. A machine that VMClock shows to be restored counts alike.

**Cost.** If most servers start on copies, spans stay as wide as they had grown, and narrow at the slew. That includes a move of all servers, whose copies are current, and a reboot of all on files that 0.3.0 wrote.
After 2 minutes with no server, that is 42 ms, and 4 minutes to get under 5. A restore that hosts exposed was always so.

**Open for snapshots of a volume, since two runs look alike.** In one the servers lose power at the time of the snapshot, and in the other they steer on and are rolled back. Their disks and all that they hear are the same.
The same holds on a file system that keeps no times of birth, and for rebooted originals whose copies have steered, since copying leaves no trace on them. A tester of the fix, a model, showed that.

The attempt gave no credit after any election by the disks. In the simulator, three servers then took 253 s to get under 5 ms after a power cut of 2 minutes, instead of 1 s, and `all-servers-reboot.toml` failed its limit
of 15 s with 45. Every power cut would pay for a rare kind of restore, so it was left out. The runbook says to `touch` such files, which makes them copies.

**Tests.** The case `restore_beside_cut_off_hosts`, `Files.AMarkedFileIsToldFromItsCopies` and `OldDisks.ThatAreKnownToBeCopiesCountForNoMoreThanEmptyOnes`. The cases `snapshots_beside_cut_off_hosts` and `rebooted_originals_beside_cut_off_hosts` are expected to fail.
