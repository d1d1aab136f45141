# A second operator could not keep `admin.toml.seen`

Found by a tester of these fixes, a model. In a shared folder, only the first user could ever write it.

**Cause.** The fix of [read only folder disables guard](../installation/read-only-folder-disables-guard.md) gave it a lock file,
which belonged to that user.

**Fix.** It locks `admin.toml`, as before.

**Cost.** Whoever can read `admin.toml` can hold that lock. Commands then warn.

**Tests.** The case `second_operator_cannot_keep_seen`.
