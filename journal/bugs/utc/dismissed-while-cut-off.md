# A dismissed reference went on logging

A reviewer of the UTC fixes, a model, found it. A reference that was dismissed while cut off went on logging its own UTC, and
`utc report` found a contradiction in a sound period. The cause, the fix and the cost are those of
[one that returns](dismissed-reference-returns.md).

**Tests.** `tests/cases/utc/dismissed_while_cut_off.py`.
