# A CSV file cut in its last cell gave false verdicts

[Known before](../../input-that-was-not-read.md), and measured by the tester of the manual and `order`, a model. A cut stamp gave
a false "contradicted" 18 times in 19, and a cut `after` turned a contradicted ledger into a proved one.

**Cause.** RFC 4180 lets a file end without a line break, so `...,12` may be whole, or what is left of `...,123`.

**Fix.** Such a file is refused, unless the cell decides nothing or is plainly whole (`CsvRecord::check_is_whole`).

**Cost.** A whole file that ends so needs a line break added; the message says so. One test's ledger got one.

**Test.** `Misreading.NoCutOfTheLastCellChangesTheVerdict` and `ALastCellThatIsPlainlyWholeNeedsNoLineBreak`.
