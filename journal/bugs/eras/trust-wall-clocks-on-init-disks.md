# `--trust-wall-clocks` was taken on the files from `init`

Found by a tester of the operator's tools, a model. Both of its guards applied, yet it exited 0, and reads went back
77 s.

**Cause.** The command and the steerer each skipped their test when the disks held no era.

**Fix.** Both refuse then. Only dropping the steerer's condition did nothing, since such disks give the date as their
wall bound.

**Cost.** None.

**Tests.** The case `trust_wall_clocks_on_init_disks`, and `Word.ThatTheWallClocksAreRightIsRefused*`.
