# A restored folder brought retired keys back

Found by a tester of key files and packages, a model. The folder from `init` was restored from before a rotation. `key
rotate add` exited 0, and servers that took its files accepted the retired key again, and cut off a host.

**Cause.** `add` never asked the cluster, since it takes no key out of use.

**Fix.** Every step asks the cluster, and refuses if nobody answers, or if a server is ahead of the folder. Even with
`--force`, no key file is overwritten that is ahead of `cluster.keys`, or of another cluster.

**Cost.** `add` needs a running cluster, or `--force`.

**Tests.** The case `add_on_restored_folder_revives_keys`, and `KeyRotation.TakesNoStep*` and `.OverwritesNoFile*`.
