# A window ends before a site's wrong stamps

Found by a tester, a model, from reading. A cut-off host jumped 1 s forward while its site's cut healed. Its last wrong site stamps lay up to 38 ms beyond its window, and `order` proved thousands of them to follow a later event.

**Cause.** The agent measured the jump between two centers in the cluster's scope, where the drift of the cut hid some of it. It ended every scope's window by that figure.

**Fix.** A window ends no sooner than the highest read of its own scope's replaced slot, dated after the new slot is on the page (`DoubtBook::doubt_reads`). The measured jump is now only a figure for people, and a lower bound of the window.

**Not chosen.** Measuring the jump by edges in the keeper. A scope with no answer has no such measure, and the log would call a jump of 1 ms one of 200 ms.

**Cost.** A window may last longer by the width of the old span.

Tests: the case of this name, and `Gaps.AWindowReachesTheHighestRead*`.
