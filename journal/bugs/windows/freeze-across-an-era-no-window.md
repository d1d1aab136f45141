# A freeze across a new era got no window

Found by a tester of the clocks, a model.

A host was frozen while the cluster began a new era. After the thaw it read 99 s out of order, synced, and reported no
window, since a new era dropped the span unjudged.

**Rule: no era begins while a sound host can read the last, so a span that can still be read then opens a window.** So does a
false `--no-host-survived`, rightly.

If the wall clock has been stepped, the span to judge is [the one from before](freeze-then-wall-step-no-window.md). Judging by that always was
wrong: one step on every machine ends the era, the operator truly says that no host can read, and sound hosts reported
windows. So that span counts only if no server has been heard in the old era since the step.

Tests: `freeze_across_an_era_no_window`, and `Windows.*`.
