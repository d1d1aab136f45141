# The log kept a withdrawn offset

Found by the tester of clients, a model. `utc convert` missed UTC by 47 ms for a stamp from 7 s after a wrong reference was taken off the list.

**Cause.** The log showed a withdrawal only as a gap, and entries are carried into gaps.

**Rule: a withdrawal is an entry,** whose offset allows anything. So the format is the same, and no earlier entry is carried past it. That holds across logs, as the tester of this fix, a model, showed that it must.

Weighing both sides of each gap was not taken: after a long one, the later entry is too wide to contradict anything.

**Cost.** One more entry for each withdrawal. `utc convert` may refuse stamps that follow one. Not measured.

**Left.** Logs of 0.5.0 have no such entries.

**Tests.** The case `log_keeps_withdrawn_offset`, and `UtcLog.NoEntryIsCarriedPastAWithdrawal`.
