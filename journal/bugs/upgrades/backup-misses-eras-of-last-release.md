# A backup that missed eras of 0.3.0 sends stamps back

Found by a tester of the fixes to the time core, a model. After the upgrade, a backup that had missed two eras which
0.3.0 waited for sent reads back 54 s.

**Cause.** Each such era added 80 s of lead, and [the fix](../eras/backup-misses-waited-eras.md) stops only new eras from
adding any. The restored disks hold nothing that says how many were missed, so no start is above every number of them.

**Open.** Take a new backup after the upgrade; the changelog says so.

**Test.** None since 0.5.0. The case needed servers of 0.3.0, and went with them: see [one release beside this one](../../one-release-beside-this-one.md).
