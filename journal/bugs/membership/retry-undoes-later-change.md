# One `member remove` took effect twice

Found by a tester of the quorum, a model. Its sender stalled, the steerer crashed, and another administrator added a
replacement under the same name. The first command woke, removed the replacement, and exited 0.

**Cause.** The command took a forgotten request for one that had done nothing, and made a new one against the newest
roster.

**Fix.** Only the steerer that first got a request can say that it did nothing, and only for its last 1,024 changes.
Otherwise the command goes on only if the version is unchanged or the roster is as it asked, and else exits 3. Keeping
the ids in the register would spare that, but needs a new feature level.

That first rule was too wary: see [first changes together fail](first-changes-together-fail.md).

**Cost.** A takeover together with somebody else's change gives exit 3, and the operator must look.

**Tests.** The case `retry_undoes_later_change`, and `OperationTest.AChangeThatALostSteerer*` and
`.StaleProvesNothing*`.
