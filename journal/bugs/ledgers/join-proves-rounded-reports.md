# `--join` proved an order from rounded reports

Found by the tester who replayed other projects' bug reports, a model. After jq 1.6, two reports on ids that were out of
order by 100 ns joined as proved.

**Cause.** The outline had 64-bit numbers, and a rounded one is still a whole number.

**Fix.** Version 2 of the outline has them as text. In version 1, bounds that a double could all have left are widened
by 2,048 ns. Refusing them would have refused exact reports with round times.

**Cost.** 0.5.0 can't join the new reports, and says so.

**Test.** `tests/cases/ledgers/join_proves_rounded_reports.py`, and
`Audit.ReportsWithBareNumbersAreJoinedAsFarAsRoundingAllows`.
