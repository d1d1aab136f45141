# `found` was taken again from a read-only folder

Left by an earlier fix, whose author, a model, pointed it out. Reads went back 1,108 s, after eight warnings.

**Cause.** [The guard](read-only-folder-disables-guard.md) rests on a file that cannot be written there, and went on without it.

**Fix.** `found` and `recover --trust-wall-clocks` write `admin.toml.seen` first, and are refused if they can't. So the folder from
which a cluster was founded always knows of it. A `found` that has nothing to do still succeeds. The chart's Job works on a copy in
memory; what guards it is [the install's hook](../kubernetes/helm-rollback-founds-again.md).

**Cost.** Those two need a folder that may be written, which a server's pod has only for a copy. A fresh copy of `admin.toml`
has seen nothing, as before.

**Tests.** The cases `read_only_folder_founds_again` and `read_only_folder_disables_guard`, and `Seen.ThatCannotBeWrittenStops*`.
