# `recover` hung beside a survivor that missed a change

Found by a tester of the quorum, a model. Half of the members ran and reached each other, yet `recover` exited 3 every
time.

**Cause.** That of [recover with half loses change](recover-with-half-loses-change.md). The command also chose the
stale server, since it ranked servers by epoch and era alone.

**Fix.** The stale server catches up, and the command ranks by the roster's version too.

**Cost.** None.

**Tests.** The case `recover_with_half_hangs`.
