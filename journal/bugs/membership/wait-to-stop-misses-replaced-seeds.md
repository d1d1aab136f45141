# `member wait-to-stop` found no cluster once its seeds were replaced

Found by a tester of these fixes, a model. It exited 3 while another server was down.

**Cause.** It passed over `admin.toml.seen`.

**Fix.** It asks those addresses too.

**Cost.** None.

**Tests.** The case `wait_to_stop_misses_replaced_seeds`.
