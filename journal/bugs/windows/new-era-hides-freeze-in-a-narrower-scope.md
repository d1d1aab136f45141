# A new era hid a freeze from a host that read only in its site's scope

A tester of the time core, a model, saw it in the code. It was shown in a unit test, and not on real processes.

**Cause.** No era begins while a sound host can read, so a host that still can when it hears of one reports a window. `Keeper::judge_era` asked that only of the cluster's span, which is the first to be refused.

**Fix.** It asks it of every scope.

Test: `Windows.SoWasOneThatCanBeReadOnlyInANarrowerScope`.
