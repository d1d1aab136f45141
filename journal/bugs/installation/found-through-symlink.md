# `found` was taken twice through a symbolic link

Found by a tester of the operator's tools, a model. With `--config` a link to `admin.toml`, a second `found` exited 0,
and reads went back 1,097 s.

**Cause.** `admin.toml.seen` was written beside the target and read beside the link.

**Fix.** It is read where it is written.

**Cost.** None.

**Tests.** The case `found_through_symlink`.
