# A leading zero meant octal

Found by the tester of the manual and `order`, a model. `spanclock wait 02000000000000000000` returned at once, although that is
the year 2033, and `--anchors-per-site 010` saved 8.

**Cause.** CLI11 reads integers as C does.

**Fix.** `add_value` gives every integer option the validator `decimal`.

**Cost.** Hexadecimal and signs are refused. The manual never offered them.

**Test.** `Misreading.NumbersOnTheCommandLineAreDecimal`.
