# A list in `after` with tabs or line breaks was taken for one missing id

A model that tested the fixes to `order` noted it as a lead. With `--allow-unproved`, the claims in such a cell went unchecked,
and the command could exit 0 for a contradicted ledger.

**Cause.** [The rule for lists](after-list-is-misread.md) knew the space, but no other white space.

**Fix.** Tabs and line breaks count as separators too. **Cost.** None beyond that rule's.

**Test.** `Misreading.AListOfReferencesIsNeverTakenForOneMissingId`, which fails without the fix.
