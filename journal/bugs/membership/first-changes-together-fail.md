# The first changes of a cluster failed if asked for together

Found by a tester of these fixes, a model. A third of them exited 3, with no fault.

**Cause.** The fix of [retry undoes later change](retry-undoes-later-change.md) took a rise of the version by
1,024 for as many changes, but a version also counts epochs.

**Fix.** The steerer says since which version it knows the request behind each change.

**Cost.** None.

**Tests.** The case `first_changes_together_fail`, and `OperationTest.StaleProvesThatNothingWasDone*`.
