# A change reached only a stray, and exited 0

Left by [an earlier fix](one-blind-look-hands-commands-to-stray.md), whose author, a model, pointed it out. A removed server had been recovered alone, and was still a seed.
While the cluster was down, `settings set` changed only that server.

**Cause.** A command told strays only by hearing both histories at once.

**Fix.** Commands note the latest members' addresses and their last saved change in `admin.toml.latest`. Servers that lack that change are strays if none of those members is among them.
A change then waits for the cluster, and `status` says why. `member remove` looks once more, to note its own change. A `recover` that such servers needed clears the note.

Addresses alone would not do, since all servers may move. History alone would not either: the members themselves lack a change after a restore.

**Rejected.** More keys in `admin.toml.seen`. The command of 0.3.0 takes a later version of it for empty, and would overwrite the era that guards `found`.

**Cost.** A second file, written after each change. If someone else recovers former members, or old backups come up at new addresses and need no `recover`, your commands exit 3 until you delete it.

**What can't be closed.** Without that note, as in a pod or on a machine that last looked before the removal, a stray beside a silent cluster answers exactly as a cluster
that has been recovered. Nor can an old disk at a present member's address be told from that member.

**Tests.** The case `change_reaches_only_a_stray`; and `change_reaches_unnoted_stray`, which was [fixed later](change-reaches-unnoted-stray.md).
