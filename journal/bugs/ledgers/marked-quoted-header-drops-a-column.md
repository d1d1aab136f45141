# A `#` before a quoted title dropped its column

Found by the tester of the fixes to `order`, a model.
With `# "seq",...` a contradicted ledger was called proved.

**Cause.** After the mark, the quotes don't open the cell, so [the first fix](marked-header-drops-a-column.md) left
them in the title.

**Fix.** `without_marks` takes them off too. It cost nothing.

**Test.** `tests/cases/ledgers/marked_quoted_header_drops_a_column.py`.
