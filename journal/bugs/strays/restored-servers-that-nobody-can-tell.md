# Two restores that stay wrong

A tester, a model, reproduced both, and argued that no rule can mend them. Another model tried to refute that. **Both are open.**

## Backups at the old addresses take a change

All servers were replaced, and the old ones start from backups while the new ones are down. An operator who last looked before the replacement makes a change, which exits 0. [The two runs](../../a-word-counts-where-it-was-given.md#what-cant-be-decided) are this one and a true restore.

| attempt | why it fails |
| --- | --- |
| Share the notes of all configurations in a folder | It passes the case, where both operators have one folder, and helps no other machine. |
| Refuse changes after a start from old disks, by the disks' age | A true restore has disks of the same age. |
| Refuse changes until some host has been heard | Hosts that missed the replacement are heard too, and a cluster with no hosts could change nothing. |
| Have the new servers warn the old addresses | They do, if those are their seeds. Here they are down. |

Nothing that is running or stored within reach differs between the runs, so the proof stands.

Case: `assumptions/backups_at_old_addresses_take_a_change`.

## Images of 0.6.0 put a site out of order

Servers are imaged under 0.6.0 and upgraded. A site steers itself in a cut, and all servers then start from their images. A new host there and one that is still cut off read 2.2 ms out of order.

**The proof leaves something out.** The imaged servers have no time of their own. We played the case with logs: they got it from another site's hosts, which had seen leases, and so knew that no server of 0.6.0 should run. The rise to level 5 counts as no change, so those hosts took nobody for a stray.

| attempt | outcome, by argument |
| --- | --- |
| Count the rise as a change | Any host that had heard of it would stop the images. But it would also stop this release on backups from before the rise, which now come back unattended. And it does nothing for clusters that have risen. |
| A host that has seen leases hands nothing to a server of 0.6.0 | It would mend the case as played, since the images would wait for a new era. A reply doesn't name its release, so the host would have to list a seed in every request for a directory, and look for the report. A mistake there costs every host its servers. Not built, for want of time to test it. |

Neither closes the hole. Three agents of 0.6.0, or three hosts that missed the rise, still hand the time back. They, the images and the new host then see just what they would in a cluster that was never upgraded. So the guarantees name the assumption.

Case: `assumptions/images_of_0_6_0_put_a_site_out_of_order`.
