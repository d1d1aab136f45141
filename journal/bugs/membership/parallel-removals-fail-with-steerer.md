# Removals at once failed if one was of the steerer

Found by a tester of these fixes, a model. A quarter of them exited 3, with no fault.

**Cause.** The fix of [retry undoes later change](retry-undoes-later-change.md) doubted every waiting request at
any change of steerer.

**Fix.** A command repeats its request to the new steerer, which answers as in [first changes together
fail](first-changes-together-fail.md). A steerer that has resigned still answers for requests that it left undone.

One of 120 removals still exited 3. A steerer can make a change and resign between two repeats of a waiting request, and its successor
couldn't know whose change that was. So a resignation now carries the ids of the last eight requests that changed the roster, and
each steerer adds to what it inherited. They count only if they end at the present version, so a crash or a steerer of 0.3.0 leaves the doubt as it was.

**Cost.** Up to 145 bytes in a steerer's last heartbeat.

**Tests.** The case `parallel_removals_fail_with_steerer`, `Change.ThatASteererLeftUndone*` and `Change.Is*KnownToBeUndone*`.
