# Disks from `init` leave a site's scope wide

Found by the audit, which then [allowed for it](../../the-old-excuses.md) (item 38). **Open.**

Every server rebooted with the files from `init`, and hosts handed the time back. The cluster's scope was soon narrow. But a site with
one host had nobody to hand back its own, and that host was 9.9 ms wide after 27 s, and widening. With the disks kept, it stays under 5 ms.

With no frame, the steerer can't know how far [the offset D](../../two-sources-or-none.md#narrow-scopes-without-a-new-beginning) had risen, so it takes the most that D can be: 125 ms.

**Tried, and undone.** We took the D that the present geography would give. The case then passed. But D may have been far higher under an earlier route, and a scope lie that far from the cluster's time.
With a link that had been 60 ms long six seconds before, reads were out of order in 10 of 10 seeds, by 4.8 ms in the first. That run is kept as `tests/sim/faults/eras/init-disks-and-a-scope-far-from-the-cluster.toml`.

Nothing that survives tells the two apart, but for the one host, which is no source. A fix needs all hosts to carry D and vote on it, which changes their messages and their page. That was not built.

Test, expected to fail: `init-disks-leave-scope-wide`.
