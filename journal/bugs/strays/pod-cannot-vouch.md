# After `recover` in a pod, changes were refused, and the remedy failed

Found by a reviewer, a model, before any release, and caused by [the rule on strays](change-reaches-unnoted-stray.md). A pod keeps no notes, and its seeds list the lost servers' pods until those are deleted.
So `recover` there exited 0, and the runbook's next step was refused, with the advice to run `recover`. That then failed, with advice about old disks and a user who may write the folder. A pod has none.

**Cause.** The rule is right: a pod can't tell the servers that it has recovered from strays. But `recover` didn't say that the word had been lost.

**Fix.** `recover` says so at once, and names a way on: a copy of the configuration in a writable folder. The chart's manual has that, and the deletion of the lost pods.

**Cost.** One more step in a pod, while a lost server's pod is listed.

**Tests.** The case `operator_without_notes_goes_on_after_recover`.
