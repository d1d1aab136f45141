# A replay made an old change again on restored disks

Found by a tester of the core, a model. After all disks had gone back to `init`, one recorded datagram unmasked a site
again.

**Cause.** A request named only the roster's version, which went back with the disks.

**Fix.** It also names the epoch that its sender saw, and is stale if the servers have gone on by their disks since.
Raising the version at each such election was rejected, since every reboot would then look like somebody else's
change.

**Cost.** A request from release 0.3.0 names no epoch, and can still be replayed so.

**Tests.** The case `old_change_replayed_on_init_disks`, and `Change.FromBeforeTheDisksWentBackIsStale`.
