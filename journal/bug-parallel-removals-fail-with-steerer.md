# Removals at once failed if one was of the steerer

Found by a tester of these fixes, a model. A quarter of them exited 3, with no fault.

**Cause.** The fix of [retry undoes later change](bug-retry-undoes-later-change.md) doubted every waiting request at
any change of steerer.

**Fix.** A command repeats its request to the new steerer, which answers as in [first changes together
fail](bug-first-changes-together-fail.md). A steerer that has resigned still answers for requests that it left undone.

**Still open, rarely.** One of 120 removals still exited 3, against about a quarter before. It was not traced. By reading, a
request that is forwarded while two steerers resign in turn reaches a third that can't know of it. That errs on the safe side.

**Tests.** The case `parallel_removals_fail_with_steerer`, and `Change.ThatASteererLeftUndone*`.
