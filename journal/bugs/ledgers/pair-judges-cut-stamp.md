# `order --pair` still judged a cut stamp

Found by the tester of the fixes to `order`, a model.
With `--stamp-field latest_ns` and no earliest edge, a cut last cell turned "before" into "after".

**Cause.** [The first fix](csv-cut-in-its-last-cell.md) took any latest edge for whole, guessing that a cut one
always falls below its earliest. Here the earliest is made from the stamp. It also took an `after` list for whole if
it ended just after an id.

**Fix.** Both exemptions are gone. A real edge has 19 digits, which shows by itself that it is whole.

**Cost.** A ledger with shorter numbers needs its last line break.

**Test.** `tests/cases/ledgers/pair_judges_cut_stamp.py`.
