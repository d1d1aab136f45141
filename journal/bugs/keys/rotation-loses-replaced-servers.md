# `key rotate` found no server after the first ones were replaced

A tester of the operator's tools, a model, found it. The operator worked from a copy of `admin.toml`, and gave `member add` the folder with `--dir`. `key rotate add` exited 3, and `key issue` wrote dead seeds.

**Cause.** The `key` commands go by the folder's own `admin.toml`, whose notes no command had renewed.

**Fix.** They also ask the servers whose files are in the folder.

**Cost.** A look waits a quarter of a second for one of those that has been removed. If all have moved since, or were added with `--no-files`, the folder's `admin.toml` still needs a seed.

**Test.** The case `rotation_loses_replaced_servers`.
