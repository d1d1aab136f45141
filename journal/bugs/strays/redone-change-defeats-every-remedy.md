# A change that was made again defeated every remedy

Found by the tester of the operator's tools, a model. A regression from [`Forks`](changes-make-strays-outnumber-the-cluster.md), which [an earlier fix](redone-change-hides-the-hosts.md) left.
Four sound hosts shunned the restored servers. `recover` exited 0 and did nothing, with or without `--trust-hosts`, so the era ended.

**Cause.** The servers compared bare counts of changes, which were equal. So they elected a steerer, and `recover` held no forced election, which alone overrules a fork.

**Rule.** A host whose history has parted from the server's counts as knowing one more change than the server holds. The servers then wait as for any change that their disks lack, and `status` says so.

**Cost.** One such host makes servers that have no frame yet wait for `recover`, as one with a higher count always has.

**Test.** The scenario of this name.
