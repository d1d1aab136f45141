# The vouched copy hid an older command's change

Found by a tester, a model. The servers rebooted, and 0.7.0's command replaced them. This release's next change went to the old ones, on old disks, and exited 0. 0.7.0 refused it.

**Cause.** [The copy](old-commands-look-vouches-for-a-stray.md) won whenever the two files named different branches, and every reboot begins one.

**Rule: the later change exposes strays, whoever noted it, and only the copy vouches for a `recover`** (`Latest::vouched_branch`).

We first meant to tell a `recover` from a reboot by the size of the count. But a `recover` by 0.7.0 would then still have been hidden.

**Cost.** After 0.6.0 has noted a recovered stray, commands there take the cluster for strays too, as 0.7.0's do, until `admin.toml.latest` is deleted.

**Tests.** The case of this name, and `Seen.TellsStraysByAnOlderCommands*`.
