# `settings show` gave old settings in silence

Found by a tester of the operator's tools, a model. It reached only a server that had missed a change.

**Cause.** It lacked the warning of `member list`.

**Rule.** It warns while no steerer is in office.

**Cost.** None.

**Tests.** The case of this name.
